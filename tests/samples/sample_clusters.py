"""Starts the two kinds of cluster that the samples hold. Each yields the arguments of `ls.connect` for its admin."""

import socket
from contextlib import ExitStack, contextmanager, suppress

from launch_support import API_PORT, Machine, admin_login, eventually

import loomsplit as ls

# etcd's members remember each other's addresses, so a sample can run only at these.
COORDINATORS = ["127.76.83.1", "127.76.83.2", "127.76.83.3"]
WORKERS = "127.76.83.4"


def _claim_addresses():
    """Gives a socket that keeps other tests from these addresses, unless one has them now."""
    with suppress(OSError):
        return socket.create_server((WORKERS, API_PORT))


@contextmanager
def local(folder):
    """The directory of `loomsplit up`."""
    with ls.LocalCluster(workers=2, dir=folder) as cluster:
        yield {"url": cluster.url}


@contextmanager
def shared(folder):
    """The folder of `loomsplit init`, with each machine's data."""
    with eventually(_claim_addresses, 200), ExitStack() as stack:
        for host in [*COORDINATORS, WORKERS]:
            machine = Machine(folder, host)
            stack.callback(machine.kill)
            machine.start()
        yield admin_login(folder, *(f"{host}:{API_PORT}" for host in COORDINATORS))


KINDS = {"local": local, "shared": shared}
