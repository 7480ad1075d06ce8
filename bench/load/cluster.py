"""The cluster under load: its users, its metrics and, if it is on this machine, its processes."""

import os
import secrets
from collections.abc import Iterable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from typing import Any

import psutil

import loomsplit as ls

MIB = 1 << 20
_USERS_AT_ONCE = 64


@dataclass(frozen=True)
class Login:
    url: str
    user: str
    token: str | None

    def connect(self) -> ls.Client:
        return ls.connect(self.url, self.token, user=self.user)


class Cluster:
    def __init__(self, admin: ls.Client, stack: ExitStack) -> None:
        self.admin = admin
        self.local = admin if isinstance(admin, ls.LocalCluster) else None
        self._coordinators = [stack.enter_context(ls.connect(url)) for url in admin.url.split(",")]
        self._added: list[str] = []
        stack.callback(self._remove_users)
        self.workers: int = admin.health()["workers"]

    def new_users(self, numbers: Iterable[int]) -> dict[int, Login]:
        """They have no runs and no uploads, and are removed at the end."""
        prefix = f"load-{secrets.token_hex(3)}"
        names = {number: f"{prefix}-{number}" for number in numbers}
        with ThreadPoolExecutor(_USERS_AT_ONCE) as pool:
            return dict(zip(names, pool.map(self._add_user, names.values())))

    def _add_user(self, name: str) -> Login:
        if self.local or not os.environ.get("LOOMSPLIT_TOKEN"):
            return Login(self.admin.url, name, None)
        token = self.admin.add_user(name)
        self._added.append(name)
        return Login(self.admin.url, name, token)

    def _remove_users(self) -> None:
        with ThreadPoolExecutor(_USERS_AT_ONCE) as pool:
            list(pool.map(self.admin.remove_user, self._added))

    def all_metrics(self) -> Iterator[dict[str, float]]:
        """Each coordinator's, by their names without `loomsplit_`. The one that was last seen elected is first."""
        for coordinator in list(self._coordinators):
            with suppress(ls.Unavailable):
                samples = (line.rsplit(" ", 1) for line in coordinator.metrics().splitlines() if line[0] != "#")
                metrics = {name.removeprefix("loomsplit_"): float(value) for name, value in samples}
                if metrics["scheduler"]:
                    self._coordinators = sorted(self._coordinators, key=lambda each: each is not coordinator)
                yield metrics

    def metrics(self) -> dict[str, float]:
        """The scheduler's."""
        self.admin.health()
        for metrics in self.all_metrics():
            if metrics["scheduler"]:
                return metrics
        raise ls.Unavailable("no coordinator in the URL is the scheduler: list them all")

    def processes(self, role: str, machine: str | None = None) -> list[psutil.Process]:
        """The local cluster's `worker`, `coordinator`, `store` or `etcd` processes."""
        found = []
        for process in psutil.Process(self.local.pid).children() if self.local else []:
            with suppress(psutil.Error):
                words = process.cmdline()
                has_role = process.name() == "etcd" if role == "etcd" else role in words
                if has_role and (machine is None or any(f"{machine}/" in word for word in words)):
                    found.append(process)
        return found

    def kill_scheduler(self) -> None:
        """All the processes of its machine. The supervisor starts them again."""
        machine = self.admin.health()["scheduler"]
        for process in [each for role in ("coordinator", "store", "etcd") for each in self.processes(role, machine)]:
            process.kill()

    def resident_bytes(self, role: str) -> list[int]:
        sizes = []
        for process in self.processes(role):
            with suppress(psutil.Error):
                sizes.append(process.memory_info().rss)
        return sizes

    def stored_bytes(self) -> int:
        """In the local cluster's storage nodes."""
        total = 0
        for path in self.local.dir.glob("*/store/chunks/*/*") if self.local else []:
            with suppress(FileNotFoundError):
                total += path.stat().st_size
        return total


@contextmanager
def open_cluster(url: str | None, local_options: Mapping[str, Any]) -> Iterator[Cluster]:
    with ExitStack() as stack:
        yield Cluster(stack.enter_context(ls.connect(url) if url else ls.LocalCluster(**local_options)), stack)
