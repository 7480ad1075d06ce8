#!/bin/bash
# Untimed. Builds the checkouts start/ and candidate/ of the current folder, and computes run_local's answers.
# TensorFlow's tidewell is set up meanwhile, and is timed once all else has ended.
here=$PWD/candidate/journal/survey
export OPENBLAS_NUM_THREADS=1 PYTHONPATH=.
(micromamba create -y -q -p /tmp/tf --override-channels -c conda-forge tensorflow-cpu=2.19 scipy >/tmp/tf.log 2>&1
 until [ -e /tmp/packages ]; do sleep 1; done
 cd candidate && timeout 700 /usr/bin/python3 $here/probe.py tensorflow >/tmp/tf.out 2>&1) &
(cd candidate && tools/install-packages build && tools/install-packages bench) >/dev/null || exit 1
touch /tmp/packages
references() {
  cd $1 && make >/tmp/$1.log 2>&1 || { tail /tmp/$1.log; return; }
  for problem in "${@:2}" tidewell cg beam pipeline barrier refine "nested limit=500" sparse powerlaw unpinned; do
    LOOMSPLIT_BENCH_CACHE=/tmp/cache-$1 timeout 400 .venv/bin/python $here/probe.py reference $problem &
  done
  wait
}
references start & a=$!
references candidate "tidewell columns=2048 steps=1" "tidewell steps=1" & b=$!
wait $a $b
# The benchmark compiles the MPI peer for each workload; once is enough.
mkdir -p /tmp/bin
mpicxx -std=c++20 -O3 -mavx2 -mfma -DOMPI_SKIP_MPICXX candidate/bench/peers/mpi_peer.cpp -o /tmp/mpi_peer
printf '#!/bin/bash\ncp /tmp/mpi_peer "${@: -1}"\n' >/tmp/bin/mpicxx && chmod +x /tmp/bin/mpicxx
sync
touch /tmp/quiet
wait
test -x start/build/release/loomsplit -a -x candidate/build/release/loomsplit
