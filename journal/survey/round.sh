#!/bin/bash
# One turn, in start/ or candidate/, after prepare.sh. Its argument is the turn's number, "tensorflow" or "checkpoints".
side=$(basename $PWD)
export LOOMSPLIT_BIN=$PWD/build/release/loomsplit LOOMSPLIT_BENCH_CACHE=/tmp/cache-$side PATH=/tmp/bin:$PATH PYTHONPATH=.
probe=".venv/bin/python ../candidate/journal/survey/probe.py"
bench() {
  rm -f /tmp/figures.json
  timeout 400 .venv/bin/python -m bench --repeats 1 "${@:2}" --json /tmp/figures.json >/tmp/bench.log 2>&1
  echo "#$1 rc$? ${SECONDS}s"
  $probe show /tmp/figures.json 2>/dev/null || tail -c 150 /tmp/bench.log
}
case $1 in
  tensorflow) bench tf beam pipeline --repeats 3 --peers tensorflow --tensorflow-python /tmp/tf/bin/python; exit ;;
  checkpoints) timeout 600 .venv/bin/python -m bench.checkpoints --repeats 15 2>&1 | tail -c 500; exit ;;
esac
if [ $side$1 = start1 ]; then
  tail -c 400 /tmp/tf.out
  (cd ../candidate && LOOMSPLIT_BIN=$PWD/build/release/loomsplit LOOMSPLIT_BENCH_CACHE=/tmp/cache-candidate \
    bench candidate-steps1 tidewell steps=1 --repeats 3)
fi
bench auto tidewell cg beam pipeline barrier held-out --peers mpi
bench tcp tidewell cg barrier refine --transport tcp --peers mpi
bench tcp nested limit=500 --transport tcp --peers mpi
[ $side = candidate ] || exit 0
bench wide tidewell columns=2048 steps=1 --workers 32 --peers mpi
for _ in 1 2 3 4; do sh -c 'while :; do :; done' & busy+=($!); done
bench busy tidewell
kill "${busy[@]}"
timeout 120 $probe idle 2>&1 | tail -c 200
