#!/bin/bash
# One round, in start/ or candidate/, after prepare.sh.
side=$(basename $PWD)
export LOOMSPLIT_BIN=$PWD/build/release/loomsplit LOOMSPLIT_BENCH_CACHE=/tmp/cache-$side PATH=/tmp/bin:$PATH PYTHONPATH=.
probe=".venv/bin/python ../candidate/journal/survey/probe.py"
bench() {
  rm -f /tmp/figures.json
  timeout 80 .venv/bin/python -m bench "${@:2}" --repeats 1 --json /tmp/figures.json >/tmp/bench.log 2>&1
  echo "#$1 rc$? ${SECONDS}s"
  $probe show /tmp/figures.json 2>/dev/null || tail -c 150 /tmp/bench.log
}
bench auto tidewell cg beam pipeline barrier held-out --peers mpi
bench tcp tidewell cg barrier refine --transport tcp --peers mpi
bench tcp nested limit=500 --transport tcp --peers mpi
[ $side = candidate ] || exit 0
bench wide tidewell columns=2048 steps=1 --workers 32 --peers mpi
for _ in 1 2 3 4; do sh -c 'while :; do :; done' & busy+=($!); done
bench busy tidewell
kill "${busy[@]}"
echo >>/tmp/rounds
timeout 60 $probe costs $(wc -l </tmp/rounds) 2>&1 | tail -c 300
case $(wc -l </tmp/rounds) in
  1) bench steps1 tidewell steps=1; tail -c 250 /tmp/tf.out; grep -m1 'model name' /proc/cpuinfo; nproc ;;
  3) bench tf beam pipeline --peers tensorflow --tensorflow-python /tmp/tf/bin/python ;;
esac
