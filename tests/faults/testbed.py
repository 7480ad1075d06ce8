"""A cluster whose machines are network namespaces on a bridge, all inside one namespace that reaches nothing else."""

import atexit
import contextlib
import functools
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

import psutil
import pytest

import loomsplit as ls
from loomsplit.cluster import find_program

NETWORK = "192.0.2"
DISK_BYTES = 4 << 30  # A tmpfs takes only what it holds.
INSIDE = "LOOMSPLIT_TESTBED"
# What a supervisor says of a process that ended by itself. etcd may on a full disk, and a stuck worker must.
CRASH = re.compile(r"\] (?:worker-\d+|coordinator|store) (?:ended by a signal: (?!Killed)|exited (?!.*is stuck))")


def run(*command, **options):
    done = subprocess.run(list(map(str, command)), capture_output=True, text=True, timeout=60, **options)
    if done.returncode != 0:
        raise RuntimeError(f"{' '.join(map(str, command))} failed: {done.stderr.strip()}")
    return done.stdout


def isolated(*command):
    """When the command ends, so do all its processes, mounts and links. The shell reaps orphans."""
    user = [] if os.geteuid() == 0 else ["--map-root-user"]
    namespaces = ["--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
    variables = [f"{INSIDE}=1", f"PATH={os.environ['PATH']}:/usr/sbin:/sbin"]
    return ["unshare", *user, *namespaces, "env", *variables, "sh", "-c", '"$@"; exit $?', "sh", *command]


def why_no_namespaces():
    try:
        run(*isolated("true"))
    except RuntimeError as error:
        return str(error)


def enter_namespaces():
    """Starts this script again in namespaces of its own, unless it is there already."""
    if INSIDE not in os.environ:
        os.execvp("unshare", isolated(sys.executable, *sys.argv))


@functools.cache
def make_network():
    assert INSIDE in os.environ, "this would change the real network"
    run("mount", "-t", "tmpfs", "run", "/run")
    run("ip", "link", "set", "lo", "up")
    run("ip", "link", "add", "switch", "type", "bridge")
    run("ip", "address", "add", f"{NETWORK}.254/24", "dev", "switch")
    run("ip", "link", "set", "switch", "up")


def wait_until(condition, seconds):
    """Gives the condition's first true value, or None."""
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        with contextlib.suppress(ls.Unavailable, ls.Refused):
            if value := condition():
                return value
        time.sleep(0.05)


@contextlib.contextmanager
def hung(folder, *prefix):
    """Each use of it blocks, as on a hard mount whose server is away. It is FUSE, which nobody serves."""
    if not os.access("/dev/fuse", os.W_OK):
        pytest.skip("it needs /dev/fuse")
    with open("/dev/fuse", "r+b", buffering=0) as device:
        options = f"fd={device.fileno()},rootmode=40000,user_id=0,group_id=0"
        run(*prefix, "mount", "-inc", "-t", "fuse", "-o", options, "hung", folder, pass_fds=[device.fileno()])
        yield
    run(*prefix, "umount", "-incl", folder)


class Machine:
    def __init__(self, root, number, workers, out_of_sight=()):
        self.host, self.workers, self.out_of_sight = f"{NETWORK}.{number}", workers, out_of_sight
        self.config = root / "cluster" / "machines" / self.host / "node.toml"
        self.disk, self.logs = root / "disks" / self.host, root / "logs" / self.host
        self.data = self.disk / "data"
        self.process, self.rack = None, None
        self.disk.mkdir(parents=True)
        self.logs.mkdir(parents=True)
        run("mount", "-t", "tmpfs", "-o", f"size={DISK_BYTES}", "disk", self.disk)
        atexit.register(self.keep_logs)
        run("ip", "netns", "add", self.host)
        run("ip", "link", "add", f"port{number}", "type", "veth", "peer", "name", "eth0", "netns", self.host)
        run("ip", "link", "set", f"port{number}", "master", "switch", "up")
        setup = f"address add {self.host}/24 dev eth0\nlink set eth0 up\nlink set lo up\n"
        run(*self.inside("ip", "-batch", "-"), input=setup)

    def inside(self, *command):
        return ["nsenter", f"--net=/run/netns/{self.host}", *command]

    def start(self, clock_offset=None):
        self.data.mkdir(mode=0o700, exist_ok=True)
        with open(self.logs / "node.log", "a") as log:
            command = self.inside(find_program(), "node", "--config", self.config, "--dir", self.data)
            for folder in self.out_of_sight:
                command = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs empty "$0" && exec "$@"', folder, *command]
            environment = {**os.environ, **(wrong_clock(clock_offset) if clock_offset else {})}
            self.process = subprocess.Popen(command, env=environment, stdout=log, stderr=log, start_new_session=True)

    def is_running(self):
        return self.process is not None and self.process.poll() is None

    def runs_etcd(self):
        with contextlib.suppress(psutil.Error):
            return any("--pre-vote" in each.cmdline() for each in psutil.Process(self.process.pid).children())

    def send(self, number):
        os.killpg(self.process.pid, number)

    def kill(self):
        if self.is_running():
            processes = psutil.Process(self.process.pid).children()
            self.send(signal.SIGKILL)
            self.process.wait()
            psutil.wait_procs(processes, timeout=30)

    @contextlib.contextmanager
    def compilers_held(self):
        """Stops each of its compilers within 20 ms of its start."""

        def hold():
            while not is_over.wait(0.02):
                for process in psutil.Process(self.process.pid).children(recursive=True):
                    with contextlib.suppress(psutil.Error):
                        if "compiler" in process.cmdline():
                            process.suspend()
                            held.add(process)

        held, is_over = set(), threading.Event()
        (holder := threading.Thread(target=hold, daemon=True)).start()
        yield
        is_over.set()
        holder.join()
        for process in held:
            with contextlib.suppress(psutil.Error):
                process.resume()

    def leave(self):
        self.process.terminate()
        self.process.wait(30)

    def stop_hearing(self, *hosts):
        """Drops what arrives from these hosts, or from everyone."""
        match = f"ip saddr {{ {', '.join(hosts)} }}" if hosts else 'iifname "eth0"'
        self._drop("input", match)

    def stop_hearing_port(self, port):
        """Drops what other machines send from this port."""
        self._drop("input", f'iifname "eth0" tcp sport {port}')

    def lose(self, match):
        """Drops those arriving packets that this rule of nftables matches."""
        self._drop("input", f'iifname "eth0" {match}')

    def stop_sending(self):
        self._drop("postrouting", 'oifname "eth0"')

    def _drop(self, hook, match):
        rules = f"table ip cut {{ chain {hook} {{ type filter hook {hook} priority 0; {match} drop; }}; }}"
        run(*self.inside("nft", "-f", "-"), input=rules)

    def reconnect(self):
        run(*self.inside("nft", "flush ruleset"))

    def resize_disk(self, size=DISK_BYTES):
        run("mount", "--options-mode=ignore", "-o", f"remount,size={size}", self.disk)

    def erase_disk(self):
        self.keep_logs()
        shutil.rmtree(self.data)

    def keep_logs(self):
        """The processes log to the disk that suffers the faults, and that ends with the namespaces."""
        for log in filter(Path.is_file, self.data.glob("logs/*")):
            with open(self.logs / log.name, "ab") as kept:
                kept.write(log.read_bytes())


class Cluster:
    """Coordinators, and worker machines with the given numbers of workers. `settings` are flags of `init`."""

    def __init__(self, root, workers, settings=(), coordinators=3, voter=False, racks=0, site=None):
        make_network()
        self.root, self.racks, self.site = Path(root).resolve(), racks, site
        self.voters = [Machine(self.root, number + 1, 0) for number in range(coordinators + voter)]
        self.coordinators = self.voters[:coordinators]
        self.worker_machines, self._known_crashes = [], set()
        folder = self.root / "cluster"
        hosts = ",".join(each.host for each in self.coordinators)
        run(find_program(), "init", folder, "--coordinators", hosts, *settings,
            *(["--voter", self.voters[-1].host] if voter else ["--no-voter"]))
        os.environ["LOOMSPLIT_URL"] = ",".join(f"https://{each.host}:7070" for each in self.coordinators)
        os.environ["LOOMSPLIT_CA"] = str(folder / "ca.pem")
        os.environ["LOOMSPLIT_TOKEN"] = (folder / "admin" / "token").read_text().strip()
        self.admin = ls.connect()
        self.direct = [ls.connect(url) for url in os.environ["LOOMSPLIT_URL"].split(",")]
        for machine in self.coordinators if site else []:
            site.configure(machine.config)
        for machine in self.voters:
            machine.start()
        for count in workers:
            self.add_machine(count)
        if not wait_until(self.is_whole, 120):
            raise RuntimeError(f"the cluster didn't start; see {self.root / 'logs'}")

    @property
    def machines(self):
        return self.voters + self.worker_machines

    def add_machine(self, workers):
        """It can't see the storage nodes' files, so it reaches them only over the network."""
        number = len(list((self.root / "disks").iterdir())) + 1
        machine = Machine(self.root, number, workers, [each.disk for each in self.coordinators])
        machine.rack = f"rack{number % self.racks}" if self.racks else None
        run(find_program(), "add-machine", self.root / "cluster", machine.host, "--workers-per-machine", workers,
            *(["--rack", machine.rack] if machine.rack else []))
        self.prepare(machine)
        machine.start()
        self.worker_machines.append(machine)
        return machine

    def prepare(self, machine):
        """Before a worker machine first starts."""

    def machine(self, host):
        return next(machine for machine in self.machines if machine.host == host)

    def scheduler(self):
        return self.machine(wait_until(self.admin.health, 60)["scheduler"])

    def ready_workers(self):
        return {each["id"]: each for each in self.admin.workers() if each["state"] in ("idle", "busy")}

    def new_crashes(self):
        """A supervisor restarts a process so soon that clients may not notice."""
        logs = self.root.glob("logs/*/node.log")
        said = {f"{log.parent.name}: {line}" for log in logs for line in log.read_text().splitlines()}
        crashes = sorted(filter(CRASH.search, said - self._known_crashes))
        self._known_crashes.update(crashes)
        return crashes

    def is_whole(self):
        """Every coordinator answers and votes in etcd with the same records, and every worker takes runs."""
        return (
            all(client.health() for client in self.direct)
            and len(self.ready_workers()) == sum(machine.workers for machine in self.machines)
            and _vote_alike(self.voters)
        )

    def what_it_lacks(self):
        """The logs may be gone by the time that someone reads of a failure."""
        try:
            warnings = {warning for client in self.direct for warning in client.health()["warnings"]}
            unready = [each["id"] for each in self.admin.workers() if each["id"] not in self.ready_workers()]
            records = "alike" if _vote_alike(self.voters) else "unlike"
            return f"{records} records, {len(self.ready_workers())} workers but not {unready}, {sorted(warnings)}"
        except (ls.Unavailable, ls.Refused) as error:
            return str(error)


def wrong_clock(offset):
    """Moves the date by an offset such as "+3d", for all but etcd, which doesn't ask the C library."""
    (library,) = Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")
    return {"LD_PRELOAD": str(library), "FAKETIME": offset, "FAKETIME_DONT_FAKE_MONOTONIC": "1"}


def _records(machine, revision=0):
    folder = machine.config.parent
    tls = {"cacert": "ca.pem", "cert": "certificate.pem", "key": "key.pem"}
    flags = [f"--{flag}={folder / name}" for flag, name in tls.items()] + [f"--endpoints=https://{machine.host}:7074"]
    # A member that is still catching up refuses this read.
    request = ["get", "", "--from-key", f"--rev={revision}", "--write-out=json"]
    read = subprocess.run(["etcdctl", *flags, "--command-timeout=2s", *request], capture_output=True)
    return json.loads(read.stdout) if read.returncode == 0 else {}


def _vote_alike(machines):
    first = _records(machines[0])
    others = (_records(machine, first["header"]["revision"]) for machine in machines[1:])
    return first and all(other.get("kvs") == first["kvs"] for other in others)
