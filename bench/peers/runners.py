"""Starts each peer, and times one whole run of it at a time."""

import json
import os
import select
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from ..catalog import MAIN, Problem
from ..workloads import checksum
from .numpy_peer import Eager

HERE = Path(__file__).resolve().parent
TIMEOUT_SECONDS = 1800
SUPPORTED = {
    "mpi": {"tidewell", "cg", "nested", "refine", "barrier"},
    "mpi-expert": {"tidewell", "cg"},
    "tensorflow": set(MAIN),
}


class PeerFailed(Exception):
    pass


@dataclass(frozen=True)
class PeerRun:
    iterations: int
    checksum: float
    seconds: float


Peer = Callable[[], PeerRun]


def _parse(line: str) -> PeerRun:
    fields = json.loads(line)
    return PeerRun(fields["iterations"], fields["checksum"], fields["seconds"])


def _output(command: list[str]) -> str:
    done = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    if done.returncode != 0:
        raise PeerFailed(f"{command[0]} failed: {done.stderr.strip()[:1000]}")
    return done.stdout


@contextmanager
def numpy(problem: Problem) -> Iterator[Peer]:
    fn, inputs = problem.build(Eager())

    def run() -> PeerRun:
        start = time.perf_counter()
        outputs = fn(**inputs)
        seconds = time.perf_counter() - start
        return PeerRun(int(outputs["iterations"]), checksum(outputs["x"]), seconds)

    yield run


def _mpirun(ranks: int, transport: str) -> list[str]:
    """Open MPI with the fastest settings that were found for these workloads."""
    settings = {"pml": "ob1", "oob_tcp_if_include": "lo", "coll_tuned_use_dynamic_rules": "1"}
    settings["coll_tuned_allreduce_algorithm"] = "3"
    settings["mpi_yield_when_idle"] = str(int(ranks > len(os.sched_getaffinity(0))))
    if transport == "tcp":
        settings.update(btl="tcp,self", btl_tcp_if_include="lo")
    else:
        settings.update(btl="vader,self", btl_vader_eager_limit="16384")
    command = ["mpirun", "-np", str(ranks), "--oversubscribe", "--bind-to", "core:overload-allowed"]
    if os.geteuid() == 0:
        command.append("--allow-run-as-root")
    return command + [word for setting in settings.items() for word in ("--mca", *setting)]


@contextmanager
def mpi(problem: Problem, ranks: int, transport: str, is_expert: bool = False) -> Iterator[Peer]:
    size = [f"{key}={value}" for key, value in problem.size.items() if key != "window"]
    size.append(f"expert={int(is_expert)}")
    with tempfile.TemporaryDirectory() as folder:
        program = f"{folder}/mpi_peer"
        flags = ["-std=c++20", "-O3", "-mavx2", "-mfma", "-DOMPI_SKIP_MPICXX"]
        _output(["mpicxx", *flags, str(HERE / "mpi_peer.cpp"), "-o", program])
        command = [*_mpirun(ranks, transport), program, problem.name, f"devices={problem.devices}", *size]
        yield lambda: _parse(_output(command))


@contextmanager
def tensorflow(problem: Problem, python: str) -> Iterator[Peer]:
    """TensorFlow's servers listen on every interface with no authentication, so they get a network of their own."""
    confined = ["unshare", "-rn", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
    arguments = ["-m", "bench.peers.tensorflow_peer", "time", json.dumps([problem.name, problem.devices, problem.size])]
    environment = {
        **os.environ,
        "PATH": os.environ["PATH"] + ":/usr/sbin",
        "NO_GCE_CHECK": "true",
        "no_grpc_proxy": "127.0.0.1",
        "TF_CPP_MIN_LOG_LEVEL": "3",
        "OPENBLAS_NUM_THREADS": "1",
        "GRPC_POLL_STRATEGY": "epoll1",
        "TF_GRPC_WORKER_CACHE_THREADS": "1",
        "TF_GRPC_WORKER_CACHE_QUEUES": "1",
    }
    pipe = subprocess.PIPE
    with tempfile.TemporaryFile("a+") as errors, subprocess.Popen(
        [*confined, python, *arguments], cwd=HERE.parents[1], env=environment, stdin=pipe, stdout=pipe, stderr=errors
    ) as process:

        def read() -> str:
            assert process.stdout
            if select.select([process.stdout], [], [], TIMEOUT_SECONDS)[0] and (line := process.stdout.readline()):
                return line.decode()
            errors.seek(0)
            raise PeerFailed(f"TensorFlow gave no answer: {errors.read().strip()[-1000:]}")

        def run() -> PeerRun:
            assert process.stdin
            os.write(process.stdin.fileno(), b"run\n")
            return _parse(read())

        try:
            read()  # Its set-up must not overlap a timed run.
            yield run
        finally:
            process.kill()
