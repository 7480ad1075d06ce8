"""Starts the kinds of cluster that the samples hold. Each yields the arguments of `ls.connect` for its admin."""

import socket
from contextlib import ExitStack, contextmanager, suppress

from launch_support import API_PORT, Machine, admin_login, eventually

import loomsplit as ls

# etcd's members remember each other's addresses, so a sample can run only at these.
COORDINATORS = ["127.76.83.1", "127.76.83.2", "127.76.83.3"]
WORKERS, VOTER = "127.76.83.4", "127.76.83.5"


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
def shared(folder, *more):
    """The folder of `loomsplit init`, with each machine's data."""
    with eventually(_claim_addresses, 200), ExitStack() as stack:
        for host in [*COORDINATORS, WORKERS, *more]:
            machine = Machine(folder, host)
            stack.callback(machine.kill)
            machine.start()
        yield admin_login(folder, *(f"{host}:{API_PORT}" for host in COORDINATORS))


def with_site_store(folder, more=""):
    """The same with a fourth voter, and the site's store in its folder `large`, wherever that has moved."""
    for host in COORDINATORS:
        config = folder / "machines" / host / "node.toml"
        rest = config.read_text().partition("\n[site_store]")[0]
        config.write_text(f'{rest}\n[site_store]\nlocation = "{folder / "large"}"\ndurable = true\n{more}')
    return shared(folder, VOTER)


KINDS = {"local": local, "shared": shared}
