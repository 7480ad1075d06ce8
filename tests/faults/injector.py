"""The faults. Each is a context manager that does its harm, gives the name of its victim, and undoes it on exit."""

import contextlib
import ctypes
import itertools
import os
import shutil
import signal
import socket
import ssl
import time
from typing import Callable, NamedTuple

import psutil

import loomsplit as ls
from damage import FILES, HARMS, RECORDS, flip_in_records, harm
from testbed import run, wait_until

PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207
WAIT_FOR_THREADS = 0x40000000
COORDINATOR_PORTS, FIRST_WORKER_PORT = range(7070, 7077), 7100
STORE_PORT = 7073


class Kind(NamedTuple):
    inject: Callable
    scope: str  # Which timeout applies: "worker", "coordinator", or none for "majority" and "space".
    seconds: float  # Past that timeout, where the run must not wait for the fault to end.
    quiet_after: float  # So that the next fault doesn't excuse a slow recovery.
    strikes_twice: bool  # Undoing it kills processes too.
    stops_store: bool  # It kills all storage nodes, though too briefly for the timeouts of a lost majority.


KINDS = {}


def fault(scope, seconds, quiet_after=0, strikes_twice=False, stops_store=False, among=KINDS):
    def register(function):
        inject = contextlib.contextmanager(function)
        among[function.__name__] = Kind(inject, scope, seconds, quiet_after, strikes_twice, stops_store)
        return function

    return register


class Scene:
    """Picks victims among those that are at work."""

    def __init__(self, cluster, rng):
        self.cluster, self.rng = cluster, rng
        self.seen = {"problems": []}  # What the current fault adds to its line of the record.
        # Repair takes a while, and damage to all three copies at once is more than the store promises to survive.
        self.bad_disk = rng.choice(cluster.coordinators)
        self.old_data = cluster.root / "disks" / self.bad_disk.host / "old"
        self.copy_disk(self.old_data)

    def copy_disk(self, copy):
        self.bad_disk.send(signal.SIGSTOP)
        wait_until(lambda: _is_stopped(self.bad_disk), 10)
        run("cp", "--archive", "--sparse=always", self.bad_disk.data, copy)
        self.bad_disk.send(signal.SIGCONT)

    def team(self, spread=True):
        """The workers, by rank, of the widest run that spans machines, or that doesn't. All if none turns up."""

        def widest():
            admin, ready = self.cluster.admin, self.cluster.ready_workers()
            for each in sorted(admin.runs(state="running"), key=lambda run: -run["workers"]):
                with contextlib.suppress(ls.NotFound):
                    workers = [ready[name] for name in admin.run(each["id"]).report()["workers"] if name in ready]
                    if workers and (len({worker["host"] for worker in workers}) > 1) == spread:
                        return workers

        return wait_until(widest, 10) or list(self.cluster.ready_workers().values())

    def worker(self, spread=True):
        return self.rng.choice(self.team(spread))

    def relay(self):
        """The leader's tree hands the upper half of the ranks to the first of them."""
        team = self.team()
        return team[len(team) // 2]

    def worker_machine(self, spread=True):
        return self.cluster.machine(self.worker(spread)["host"])

    def neighbours(self):
        """Two machines of which one sends to the other in every iteration."""
        hosts = [worker["host"] for worker in self.team()]
        pair = self.rng.choice([pair for pair in itertools.pairwise(hosts) if pair[0] != pair[1]])
        return [self.cluster.machine(host) for host in pair]

    def majority(self):
        """The fewest voters without which the others can't serve."""
        return self.rng.sample(self.cluster.voters, (len(self.cluster.voters) + 1) // 2)

    def other_voters(self, machine):
        return [each for each in self.cluster.voters if each is not machine]


def _is_stopped(machine):
    children = psutil.Process(machine.process.pid).children()
    return all(child.status() in (psutil.STATUS_STOPPED, psutil.STATUS_ZOMBIE) for child in children)


def names(machines):
    return ", ".join(machine.host for machine in machines)


def _signal(worker, number):
    with contextlib.suppress(ProcessLookupError):
        os.kill(worker["pid"], number)


def _crashed(worker):
    _signal(worker, signal.SIGKILL)
    yield worker["id"]


def _frozen(worker):
    _signal(worker, signal.SIGSTOP)
    yield worker["id"]
    _signal(worker, signal.SIGCONT)


def kill_at_once(machines):
    for machine in machines:
        machine.send(signal.SIGSTOP)
    for machine in machines:
        machine.kill()


def killed(*machines, meanwhile=lambda: None):
    kill_at_once(machines)
    meanwhile()
    yield names(machines)
    for machine in machines:
        machine.start()


def _paused(machine):
    machine.send(signal.SIGSTOP)
    yield machine.host
    machine.send(signal.SIGCONT)


def _cut(*machines, deaf=True, mute=True):
    for machine in machines:
        if deaf:
            machine.stop_hearing()
        if mute:
            machine.stop_sending()
    yield names(machines)
    for machine in machines:
        machine.reconnect()


def _parted(machine, others):
    machine.stop_hearing(*(other.host for other in others))
    for other in others:
        other.stop_hearing(machine.host)
    yield f"{machine.host} from {names(others)}"
    for each in (machine, *others):
        each.reconnect()


@fault("worker", 1)
def worker_crash(scene):
    yield from _crashed(scene.worker())


@fault("worker", 1)
def leader_crash(scene):
    yield from _crashed(scene.team()[0])


@fault("worker", 1)
def relay_crash(scene):
    yield from _crashed(scene.relay())


@fault("worker", 3)
def worker_machine_crash(scene):
    yield from killed(scene.worker_machine())


@fault("worker", 6)
def worker_pause(scene):
    yield from _frozen(scene.worker())


@fault("worker", 6)
def worker_stuck(scene):
    """Stops only the first thread, which computes. Heartbeats go on."""
    worker, libc = scene.worker(), ctypes.CDLL(None, use_errno=True)
    for request in (PTRACE_SEIZE, PTRACE_INTERRUPT):
        if libc.ptrace(request, worker["pid"], None, None) != 0:
            raise OSError(ctypes.get_errno(), f"can't stop the compute thread of {worker['id']}")
    os.waitpid(worker["pid"], WAIT_FOR_THREADS)
    yield worker["id"]
    if libc.ptrace(PTRACE_DETACH, worker["pid"], None, None) != 0:
        os.waitpid(worker["pid"], WAIT_FOR_THREADS)  # It has ended itself, and this tells its supervisor.


@fault("worker", 6)
def worker_cut(scene):
    yield from _cut(scene.worker_machine())


@fault("worker", 6)
def worker_deaf(scene):
    yield from _cut(scene.worker_machine(), mute=False)


@fault("worker", 6)
def worker_mute(scene):
    yield from _cut(scene.worker_machine(), deaf=False)


@fault("worker", 6)
def workers_parted(scene):
    one, other = scene.neighbours()
    yield from _parted(one, [other])


@fault("worker", 1)
def folded_crash(scene):
    """This and the next two hit a run that keeps to one machine, whose workers talk through shared memory."""
    yield from _crashed(scene.worker(spread=False))


@fault("worker", 6)
def folded_pause(scene):
    yield from _frozen(scene.worker(spread=False))


@fault("worker", 6)
def folded_cut(scene):
    """The run loses no peer, so it could go on computing while its next attempt does."""
    yield from _cut(scene.worker_machine(spread=False))


@fault("coordinator", 11)
def scheduler_crash(scene):
    yield from killed(scene.cluster.scheduler())


@fault("coordinator", 11)
def scheduler_pause(scene):
    yield from _paused(scene.cluster.scheduler())


@fault("coordinator", 11)
def scheduler_cut(scene):
    yield from _cut(scene.cluster.scheduler())


@fault("coordinator", 15)
def scheduler_parted(scene):
    """Workers and clients still reach it, while the others replace it."""
    scheduler = scene.cluster.scheduler()
    yield from _parted(scheduler, scene.other_voters(scheduler))


@fault("coordinator", 15)
def scheduler_stranded(scene):
    """The other coordinators and clients still reach it, so etcd sees nothing wrong."""
    yield from _parted(scene.cluster.scheduler(), scene.cluster.worker_machines)


@fault("coordinator", 15)
def scheduler_nearly_stranded(scene):
    """It keeps the smallest machine."""
    yield from _parted(scene.cluster.scheduler(), sorted(scene.cluster.worker_machines, key=lambda m: m.workers)[1:])


@fault("coordinator", 15)
def scheduler_without_store(scene):
    """It reaches only its own storage node, and so can save nothing."""
    scheduler = scene.cluster.scheduler()
    scheduler.stop_hearing_port(STORE_PORT)
    yield scheduler.host
    scheduler.reconnect()


@fault("majority", 31)
def no_majority(scene):
    yield from scene.rng.choice([_cut, killed])(*scene.majority())


@fault("majority", 13.5, quiet_after=14)
def majority_cut(scene):
    """It ends just after TCP's sixth try to send again. The seventh comes 13 s later."""
    yield from _cut(*scene.majority())


@fault("majority", 1)
def everything_crashes(scene):
    yield from killed(*scene.cluster.machines)


def _wrongly_dated(machines, offset):
    for machine in machines:
        machine.kill()
        machine.start(offset)
    yield f"{names(machines)} by {offset}"
    for machine in machines:
        machine.kill()
        machine.start()


@fault("coordinator", 5, strikes_twice=True, stops_store=True)
def clocks_ahead(scene):
    """By more than runs and uploads are kept for. All coordinators, so that the scheduler is among them."""
    yield from _wrongly_dated(scene.cluster.coordinators, "+400d")


@fault("coordinator", 5, strikes_twice=True, stops_store=True)
def clocks_behind(scene):
    yield from _wrongly_dated(scene.cluster.coordinators, "-400d")


@fault("coordinator", 1)
def empty_disk(scene):
    yield from killed(scene.bad_disk, meanwhile=scene.bad_disk.erase_disk)


@fault("coordinator", 1)
def old_disk(scene):
    def swap():
        scene.bad_disk.erase_disk()
        run("cp", "--archive", "--sparse=always", scene.old_data, scene.bad_disk.data)

    yield from killed(scene.bad_disk, meanwhile=swap)


@fault("majority", 8)
def old_disk_and_stale_peer(scene):
    """With the stale voters, it makes a majority that knows nothing of the last seconds. The others start late."""
    rolled_back, copy = scene.bad_disk, scene.old_data.with_name("recent")
    others = scene.rng.sample(scene.other_voters(rolled_back), len(scene.cluster.voters) - 1)
    stale, late = others[: len(others) // 2], others[len(others) // 2 :]
    for machine in stale:
        machine.kill()
    scene.copy_disk(copy)
    wait_until(scene.cluster.admin.health, 30)
    time.sleep(3)
    for machine in *late, rolled_back:
        machine.kill()
    rolled_back.erase_disk()
    copy.rename(rolled_back.data)
    for machine in rolled_back, *stale:
        machine.start()
    yield f"{rolled_back.host}, with {names(stale)} stale"
    for machine in late:
        machine.start()


@fault("coordinator", 1)
def damaged_file(scene):
    scene.bad_disk.kill()
    done = harm(scene.bad_disk.data, scene.rng.choice(list(FILES)), scene.rng.choice(list(HARMS)), scene.rng)
    yield f"{scene.bad_disk.host} ({done})"
    scene.bad_disk.start()


@fault("coordinator", 1)
def damaged_records(scene):
    """Under a running etcd, which reads its database through the file."""
    done = flip_in_records(scene.bad_disk.data, scene.rng.choice(RECORDS), scene.rng)
    yield f"{scene.bad_disk.host} ({done})"


@fault("worker", 1)
def corrupt_chunks(scene):
    for path in (scene.bad_disk.data / "store" / "chunks").glob("*/*"):
        with contextlib.suppress(FileNotFoundError), open(path, "r+b") as file:
            size = file.seek(0, os.SEEK_END)
            file.seek(scene.rng.randrange(size + 1))
            scene.rng.choice([file.truncate, lambda: file.write(b"rot"), lambda: None])()
    yield scene.bad_disk.host


def _filled(machines, spare):
    for machine in machines:
        # A shrinking tmpfs is refused if it holds more by then.
        assert wait_until(lambda: _shrink(machine, spare), 10), "the disk can't be shrunk"
    yield names(machines)
    for machine in machines:
        machine.resize_disk()


def _shrink(machine, spare):
    with contextlib.suppress(RuntimeError):
        machine.resize_disk(int(shutil.disk_usage(machine.disk).used * (1 + spare)))
        return True


@fault("coordinator", 4)
def full_disk(scene):
    """To the last byte, so that etcd is short of space too."""
    yield from _filled([scene.rng.choice(scene.cluster.coordinators)], spare=0)


@fault("space", 5)
def all_disks_full(scene):
    yield from _filled(scene.cluster.coordinators, spare=0.05)


@fault("worker", 2)
def machine_drains(scene):
    machine = scene.worker_machine()
    scene.cluster.admin.drain(machine.host)
    yield machine.host
    scene.cluster.admin.drain(machine.host, False)


@fault("worker", 1)
def machine_replaced(scene):
    """A new machine joins, and an old one leaves for good."""
    machine = scene.worker_machine()
    scene.cluster.add_machine(machine.workers)
    scene.cluster.worker_machines.remove(machine)
    machine.leave()
    yield machine.host


@fault("worker", 2)
def stray_bytes(scene):
    """Every port of the cluster gets silence, noise, the wrong protocol, and noise inside TLS."""
    cluster, tls = scene.cluster, ssl.create_default_context(cafile=os.environ["LOOMSPLIT_CA"])
    tls.check_hostname = False
    ports = [(each.host, port) for each in cluster.coordinators for port in COORDINATOR_PORTS]
    ports += [(each.host, FIRST_WORKER_PORT + i) for each in cluster.worker_machines for i in range(each.workers)]
    noise = scene.rng.randbytes(scene.rng.randrange(1, 50_000))
    messages = [(b"", False), (noise, False), (b"\xff" * 64, False), (b"GET / HTTP/1.1\r\n\r\n", False), (noise, True)]
    with contextlib.ExitStack() as held:
        for address, (message, wrapped) in itertools.product(ports, messages):
            with contextlib.suppress(OSError):
                connection = held.enter_context(socket.create_connection(address, timeout=1))
                (held.enter_context(tls.wrap_socket(connection)) if wrapped else connection).sendall(message)
        yield f"{len(ports)} ports"
