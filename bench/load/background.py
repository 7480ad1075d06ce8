"""What goes on beside the traffic: sampling, and faults."""

import random
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, contextmanager, nullcontext, suppress

import psutil

import loomsplit as ls

from .cluster import MIB, Cluster

Sample = dict[str, float]


@contextmanager
def every(period: float, action: Callable[[], object]) -> Iterator[None]:
    stop = threading.Event()

    def repeat() -> None:
        while not stop.wait(period):
            action()

    with ThreadPoolExecutor(1) as pool:
        repeating = pool.submit(repeat)
        try:
            yield
        finally:
            stop.set()
        repeating.result()


class Sampler:
    """Sizes are in MiB."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self.samples: list[Sample] = []

    def take(self) -> None:
        with suppress(ls.Unavailable):
            metrics = self._cluster.metrics()
            sizes = {
                "scheduler memory": metrics["coordinator_memory_bytes"],
                "etcd file": metrics["etcd_file_bytes"],
                "etcd used": metrics["etcd_used_bytes"],
                "store live": metrics.get("store_live_bytes", 0),
            }
            if self._cluster.local:
                sizes["store on disk"] = self._cluster.stored_bytes()
                for role in ("etcd", "store", "worker"):
                    sizes[f"largest {role} memory"] = max(self._cluster.resident_bytes(role), default=0)
            sample = {name: round(size / MIB, 1) for name, size in sizes.items()}
            self.samples.append({"runs retained": metrics["runs_retained"], **sample})

    def lines(self, parts: int = 8) -> list[str]:
        """The highest value in each part of the time."""
        count = len(self.samples)
        spans = [self.samples[count * part // parts : count * (part + 1) // parts] for part in range(parts)]
        return [
            f"  {name:22}" + "".join(f" {max(sample[name] for sample in span):7.6g}" for span in spans if span)
            for name in (self.samples[0] if self.samples else ())
        ]


class Faults:
    """Kills a busy worker in each period, and the scheduler once. Only for a cluster that this program started."""

    def __init__(self, cluster: Cluster, seed: int, period: float, scheduler_after: float) -> None:
        self._cluster, self._rng = cluster, random.Random(seed)
        self._period, self._scheduler_after = period, scheduler_after
        self._first_strike: float | None = None
        self.workers = self.schedulers = 0

    def striking(self) -> AbstractContextManager[None]:
        return every(self._period, self._strike)

    def _strike(self) -> None:
        self._first_strike = self._first_strike or time.monotonic()
        joined = {each["pid"]: each["state"] for each in self._cluster.admin.workers() if each["state"] != "lost"}
        # One that is still starting is spared, or a short period would leave the cluster without any.
        own = [process for process in self._cluster.processes("worker") if process.pid in joined]
        if len(own) == self._cluster.workers:
            with suppress(psutil.NoSuchProcess):
                self._rng.choice([process for process in own if joined[process.pid] == "busy"] or own).kill()
            self.workers += 1
        if not self.schedulers and time.monotonic() - self._first_strike >= self._scheduler_after:
            self._cluster.kill_scheduler()
            self.schedulers += 1

    def __str__(self) -> str:
        return f"{self.workers} workers and {self.schedulers} scheduler killed"


class Meter:
    """How the scheduler's counters, and this machine's processor time, have grown over a `with`."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster

    def __enter__(self) -> "Meter":
        self._before, self._cpu, self._started = self._cluster.metrics(), _busy_seconds(), time.monotonic()
        return self

    def __exit__(self, *exception: object) -> None:
        self.seconds = time.monotonic() - self._started
        self.machine_cores = (_busy_seconds() - self._cpu) / self.seconds
        self._after = self._cluster.metrics()

    def __getitem__(self, counter: str) -> float:
        return self._after[f"{counter}_total"] - self._before[f"{counter}_total"]

    @property
    def scheduler_cores(self) -> float:
        return self["coordinator_cpu_seconds"] / self.seconds

    def __str__(self) -> str:
        machine = f"this machine {self.machine_cores:.1f} of {psutil.cpu_count()}"
        return f"cores: the scheduler's coordinator {self.scheduler_cores:.2f}, {machine}"


class Tally:
    """Adds up the growth of the scheduler's counters, which start again when it changes."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster, self._last = cluster, cluster.metrics()
        self._grown: defaultdict[str, float] = defaultdict(float)
        self.changes = 0

    @contextmanager
    def kept(self, faults: Faults | None) -> Iterator[None]:
        with every(1, self.read), faults.striking() if faults else nullcontext():
            yield
        self.read()

    def read(self) -> None:
        with suppress(ls.Unavailable):
            now = self._cluster.metrics()
            if now["runs_submitted_total"] < self._last["runs_submitted_total"]:
                self._last, self.changes = {}, self.changes + 1
            for name, value in now.items():
                self._grown[name] += value - self._last.get(name, 0)
            self._last = now

    def __getitem__(self, counter: str) -> float:
        return self._grown[f"{counter}_total"]


def _busy_seconds() -> float:
    times = psutil.cpu_times()
    return float(times.user + times.nice + times.system + times.irq + times.softirq)


@contextmanager
def watched(meter: Meter, sampler: Sampler, period: float) -> Iterator[None]:
    with meter, every(period, sampler.take):
        yield
