"""Kills the scheduler of a very large cluster, and times the return of its workers and the adoption of a wide run.

    ninja -C build/release stand_ins && python -m bench.elections --machines 1024 --workers 64 --width 8192

The three coordinators, their etcd, the compiler, the sockets and TLS are real, and all on this machine's loopback.
The worker machines are those of bench/scheduler/stand_ins.cpp. It exits with 1 if the run restarts.
"""

import argparse
import os
import random
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

import psutil

import loomsplit
from loomsplit.cluster import find_program

from .losses import conjugate_gradients

ls: Any = loomsplit

POINTS_A_WORKER = 1_000_000
#: Of one process, which has a few descriptors for each.
MOST_CALLERS = 4096


def launch(stack: ExitStack, *command: object, **options: Any) -> subprocess.Popen[str]:
    process = subprocess.Popen(list(map(str, command)), text=True, start_new_session=True, **options)
    stack.callback(kill, process)
    return process


def kill(process: subprocess.Popen[str]) -> None:
    if process.poll() is None:
        os.killpg(process.pid, signal.SIGKILL)
        process.wait()


def seconds_until(condition: Callable[[], object], since: float, limit: float) -> float:
    """Infinite if it doesn't come true."""
    while time.monotonic() < since + limit:
        with suppress(ls.Unavailable):
            if condition():
                return time.monotonic() - since
        time.sleep(0.05)
    return float("inf")


class Fleet:
    def __init__(self, stack: ExitStack, config: Path, args: argparse.Namespace) -> None:
        callers = args.machines * (args.workers if args.direct else 1)
        processes = min(args.machines, max(args.processes, -(-callers // MOST_CALLERS)))
        self._counts = [[0, 0, 0, 0] for _ in range(processes)]
        for index in range(processes):
            first, end = (args.machines * at // processes for at in (index, index + 1))
            command = [args.stand_ins, config, first, end - first, args.workers] + ["direct"] * args.direct
            process = launch(stack, *command, stdout=subprocess.PIPE)
            threading.Thread(target=self._follow, args=(index, process), daemon=True).start()

    def _follow(self, index: int, process: subprocess.Popen[str]) -> None:
        for line in process.stdout or ():
            self._counts[index] = list(map(int, line.split()))

    def epoch(self) -> int:
        return max(count[0] for count in self._counts)

    def joined(self, after_epoch: int = 0) -> int:
        return sum(count[1] for count in self._counts if count[0] == self.epoch() > after_epoch)

    def holding(self) -> int:
        return sum(count[2] for count in self._counts)

    def unadopted(self) -> int:
        return sum(count[3] for count in self._counts)


def cores_used(machine: subprocess.Popen[str], seconds: float) -> float:
    """By its coordinator's process, with the scheduler's thread and the sockets'."""
    (coordinator,) = (each for each in psutil.Process(machine.pid).children() if "coordinator" in each.cmdline()[2:3])
    return coordinator.cpu_percent(seconds) / 100


def measure(stack: ExitStack, root: Path, args: argparse.Namespace) -> bool:
    network, program = f"127.{random.randrange(1, 255)}.{random.randrange(256)}", find_program()
    hosts = [f"{network}.{number}" for number in (1, 2, 3)]
    for command in (["init", root, "--coordinators", ",".join(hosts), "--no-voter"],
                    ["add-machine", root, "all", "--shared"]):
        subprocess.run([program, *map(str, command)], check=True, stdout=subprocess.DEVNULL)

    def start(host: str) -> subprocess.Popen[str]:
        return launch(stack, program, "node", "--config", root / "machines" / host / "node.toml",
                      stderr=subprocess.DEVNULL)

    machines = {host: start(host) for host in hosts}
    admin = ls.connect(",".join(f"https://{host}:7070" for host in hosts), ca=root / "ca.pem",
                       token=(root / "admin/token").read_text().strip())
    seconds_until(admin.health, time.monotonic(), args.patience)
    fleet, everyone = Fleet(stack, root / "machines/all/node.toml", args), args.machines * args.workers
    took = seconds_until(lambda: fleet.joined() == everyone, time.monotonic(), args.patience)
    print(f"{fleet.joined()} of {everyone} workers joined in {took:.1f} s")

    side = round((args.width * POINTS_A_WORKER) ** (1 / 3))
    graph = ls.trace(lambda trips: conjugate_gradients(side, trips), trips=1)
    run = admin.submit(graph, {"trips": 10**9}, workers=args.width, checkpoint_every=0)
    took = seconds_until(lambda: fleet.holding() == args.width, time.monotonic(), args.patience)
    compiling = run.status()["seconds"]["compile"]
    print(f"{fleet.holding()} held the run after {took:.1f} s, with {compiling:.1f} s to compile")

    for _ in range(args.kills):
        host = admin.health()["scheduler"]
        time.sleep(args.rest / 2)
        print(f"the scheduler's process uses {cores_used(machines[host], args.rest / 2):.2f} cores")
        epoch, killed_at = fleet.epoch(), time.monotonic()
        if args.pause:
            os.killpg(machines[host].pid, signal.SIGSTOP)
        else:
            kill(machines[host])
        first = seconds_until(lambda: fleet.joined(epoch), killed_at, args.patience)
        last = seconds_until(lambda: fleet.joined(epoch) == everyone, killed_at, args.patience)
        adopted = seconds_until(lambda: fleet.unadopted() == 0, killed_at, args.patience)
        status = run.status()
        print(f"back after {first:.1f} to {last:.1f} s; adopted or given up after {adopted:.1f} s; "
              f"{status['attempts']} attempts, with failures {status['failures']}")
        if status["attempts"] != 1 or status["failures"] or fleet.holding() != args.width:
            return False
        kill(machines[host])
        machines[host] = start(host)
    return True


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--machines", type=int, default=1024)
    parser.add_argument("--workers", type=int, default=64, help="of each machine")
    parser.add_argument("--width", type=int, default=8192, help="of the run")
    parser.add_argument("--kills", type=int, default=3)
    parser.add_argument("--pause", action="store_true", help="the scheduler falls silent, and resets no connection")
    parser.add_argument("--direct", action="store_true", help="each worker dials for itself, as up to release 0.4.1")
    parser.add_argument("--processes", type=int, default=4, help="among which the machines are divided")
    parser.add_argument("--rest", type=float, default=14, help="seconds before each kill")
    parser.add_argument("--patience", type=float, default=90, help="seconds for each step")
    parser.add_argument("--folder", type=Path, help="an empty one, in which the cluster's logs are left")
    parser.add_argument("--stand-ins", type=Path, default=Path(find_program()).resolve().with_name("stand_ins"))
    args = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # So that the cluster ends too.
    with ExitStack() as stack:
        root = args.folder or Path(stack.enter_context(tempfile.TemporaryDirectory()))
        sys.exit(0 if measure(stack, root, args) else 1)


if __name__ == "__main__":
    main()
