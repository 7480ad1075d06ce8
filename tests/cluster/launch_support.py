"""Starts `loomsplit node` for each machine of a cluster, on loopback addresses of its own."""

import base64
import contextlib
import functools
import json
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import time
from pathlib import Path

import psutil
import pytest
import requests

from loomsplit.cluster import find_program

PROGRAM = find_program()
API_PORT, ETCD_PORT = 7070, 7074
PORTS_PER_MACHINE = 120
MARKER = ".mounted-for-loomsplit"


def run_program(*arguments, program=PROGRAM, timeout=60, **options):
    return subprocess.run([program, *map(str, arguments)], capture_output=True, text=True, timeout=timeout, **options)


def program_of_another_build(build, folder, release=""):
    """A copy of the program with another hash of its sources and, if given its release, of its arithmetic."""
    program, copy = Path(PROGRAM).read_bytes(), folder / "loomsplit"
    for digest in re.findall(rb"\+(\w+)", f"{build} {release}".encode()):
        program = program.replace(digest, digest[::-1])
    copy.write_bytes(program)
    copy.chmod(0o700)
    return copy


def free_ports():
    """The first of a row of free ports, below those that the system hands out. No other test is given that row."""
    while True:
        first = random.SystemRandom().randrange(10_000, 30_000, PORTS_PER_MACHINE)
        try:
            with socket.socket(socket.AF_UNIX) as claim:
                claim.bind(f"\0loomsplit-test-ports-{first}")
                claim.detach()  # It lasts as long as this process.
            for port in range(first, first + PORTS_PER_MACHINE):
                socket.create_server(("127.0.0.1", port)).close()
            return first
        except OSError:
            continue


def admin_login(root, *addresses):
    """The arguments of `ls.connect` for the administrator of the cluster that `loomsplit init` wrote to `root`."""
    url = ",".join(f"https://{address}" for address in addresses)
    return {"url": url, "ca": root / "ca.pem", "token": (root / "admin/token").read_text().strip()}


def marked(folder):
    """As an admin leaves a folder that is to take outputs."""
    (folder / MARKER).touch()
    return folder


@contextlib.contextmanager
def paused(processes):
    try:
        for process in processes:
            process.suspend()
        yield
    finally:
        for process in processes:
            process.resume()


@contextlib.contextmanager
def mounted(machine, folder, *arguments):
    folder.mkdir(parents=True)
    if subprocess.run(["mount", *arguments, folder]).returncode != 0:
        pytest.skip("this user can't mount such a disk")
    try:
        yield
    finally:
        machine.kill()
        subprocess.run(["umount", "--lazy", folder], check=True)


def eventually(condition, seconds=60, pause=0.05):
    """Returns the condition's first true value. A failed request counts as false."""
    deadline = time.monotonic() + seconds
    while True:
        with contextlib.suppress(requests.RequestException):
            if value := condition():
                return value
        assert time.monotonic() < deadline, "it never happened"
        time.sleep(pause)


def processes(cluster, role):
    """A LocalCluster's processes of one role, such as "coordinator"."""
    found = []
    for child in psutil.Process(cluster.pid).children():  # A child that one of these has just forked looks like it.
        with contextlib.suppress(psutil.Error):
            if child.cmdline()[1:3] == ["process", role]:
                found.append(child)
    return found


def alive(processes):
    def lives(process):
        with contextlib.suppress(psutil.NoSuchProcess):
            return process.is_running() and process.status() != psutil.STATUS_ZOMBIE

    return [process for process in processes if lives(process)]


def http(method, url, timeout=2, **options):
    with requests.Session() as session:
        session.trust_env = False
        return session.request(method, url, timeout=timeout, **options)


def encode(text):
    return base64.b64encode(text.encode()).decode()


class Machine:
    def __init__(self, root, name, *flags):
        self.host = name
        self.folder = root / "machines" / name
        self.data = self.folder / "data"
        self.flags = flags
        self.process = None

    def start(self, program=PROGRAM, **options):
        with open(self.folder / "output", "a") as output:
            command = [program, "node", "--config", self.folder / "node.toml", *self.flags]
            self.process = subprocess.Popen(command, stdout=output, stderr=output, start_new_session=True, **options)

    def children(self):
        return psutil.Process(self.process.pid).children()

    def send(self, number):
        os.killpg(self.process.pid, number)

    def stop(self):
        self.process.terminate()
        assert self.process.wait(60) == 0

    def kill(self):
        if self.process and self.process.poll() is None:
            children = self.children()
            self.send(signal.SIGKILL)
            self.process.wait()
            eventually(lambda: not alive(children))

    def said(self, text):
        return text in (self.folder / "output").read_text()

    def copy_disk(self):
        self.kill()
        shutil.copytree(self.data, self.folder / "copy")
        self.start()

    def copy_running_disk(self):
        self.send(signal.SIGSTOP)
        eventually(lambda: all(child.status() == psutil.STATUS_STOPPED for child in alive(self.children())))
        shutil.copytree(self.data, self.folder / "copy")
        self.send(signal.SIGCONT)

    def put_old_disk_back(self):
        self.empty_disk()
        (self.folder / "copy").rename(self.data)

    def empty_disk(self):
        self.kill()
        shutil.rmtree(self.data)

    def runs_etcd(self):
        return any(child.name() == "etcd" for child in alive(self.children()))

    def etcd(self, call, identity=None, **request):
        identity = identity or self.folder
        reply = http(
            "POST",
            f"https://{self.host}:{ETCD_PORT}/v3/{call}",
            json=request,
            verify=next(self.folder.glob("voter-ca.pem"), self.folder / "ca.pem"),
            cert=(identity / "certificate.pem", identity / "key.pem"),
        )
        reply.raise_for_status()
        return reply.json()

    def put(self, key):
        eventually(lambda: self.etcd("kv/put", key=encode(key)))
        eventually(self.keeps_its_log)

    def keeps_its_log(self):
        """A lone coordinator makes its log anew until it has itself had an answer from etcd."""
        floor = self.data / "etcd" / "revision"
        return not floor.exists() or b"0" * 19 not in floor.read_bytes()

    def has(self, key):
        return "kvs" in eventually(lambda: self.etcd("kv/range", key=encode(key)))

    def member_id(self):
        return eventually(lambda: self.etcd("kv/range", key=encode("any")))["header"]["member_id"]

    def marks(self):
        return json.loads((self.data / "etcd" / "standing.json").read_text())["marks"]

    def health(self):
        reply = http("GET", f"https://{self.host}:{API_PORT}/v1/health", verify=self.folder / "ca.pem")
        reply.raise_for_status()
        return reply.json()


@functools.cache
def _own_octet():
    """No other process that tests meanwhile has it. The claim lasts as long as this one."""
    claim = socket.socket(socket.AF_UNIX)
    for octet in range(1, 255):
        with contextlib.suppress(OSError):
            claim.bind(f"\0loomsplit-test-network-{octet}")
            claim.detach()
            return octet
    raise RuntimeError("all networks for tests are taken")


@contextlib.contextmanager
def machines(root, coordinators, workers=0, storage=0, program=PROGRAM, voter=None):
    """Yields the coordinators, worker machines, storage nodes and voter, not yet started. Added ones end too."""
    network = f"127.{_own_octet()}.{random.SystemRandom().randrange(256)}"
    a_storage_node_votes = voter is None and coordinators == 3 and storage > 0
    hosts, flags = [], ["--workers-per-machine", 2] + ["--no-voter"] * (not voter and not a_storage_node_votes)
    counts = {"--coordinators": coordinators, "--workers": workers, "--storage": storage, "--voter": voter or 0}
    for flag, count in counts.items():
        group = [f"{network}.{len(hosts) + i + 1}" for i in range(count)]
        flags += [flag, ",".join(group)] if group else []
        hosts += group
    done = run_program("init", root, *flags, program=program)
    assert done.returncode == 0, done.stderr
    everyone = [Machine(root, host) for host in hosts]
    try:
        yield everyone
    finally:
        for machine in everyone:
            machine.kill()
            if machine.process:
                print(machine.host, (machine.folder / "output").read_text(), sep="\n")
            shutil.rmtree(machine.data / "etcd", ignore_errors=True)  # Its logs take 128 MB from the start.


def start(*group):
    for machine in group:
        machine.start()


def kill(*group):
    for machine in group:
        machine.kill()
