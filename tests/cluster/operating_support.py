"""A cluster that is in use, for rehearsing the steps of docs/operators/maintenance.md."""

import contextlib
import shutil

import numpy as np
from launch_support import API_PORT, PROGRAM, admin_login, eventually, machines, run_program

import loomsplit as ls

MODULUS, MULTIPLIER = 2**31 - 1, 48271
SEEDS = np.arange(1, 17).reshape(2, 8)
LONG_TRIPS = 500_000
PATIENCE = 240


def _generators(seeds, trips):
    """Lehmer's generator on two devices: a step too many or too few gives another answer."""

    def step(_, parts):
        new = []
        for d, part in enumerate(reversed(parts)):
            with ls.device(d):
                new.append(part * MULTIPLIER % MODULUS)
        return new

    return {"state": ls.stack(ls.fori_loop(0, trips, step, [seeds[0], seeds[1]], name="step"))}


class Site:
    """The machines, and what a user has entrusted to them."""

    def __init__(self, root, everyone, coordinators, workers):
        self.root, self.everyone = root, everyone
        self.coordinators = everyone[:coordinators]
        self.workers = everyone[coordinators : coordinators + workers]
        self.storage = everyone[coordinators + workers :]
        self.trips = {}

    def start(self, program=PROGRAM):
        for machine in self.coordinators + self.storage + self.workers:
            machine.start(program)
        self.wait_for_workers()

    def stop(self):
        for machine in self.workers + self.coordinators + self.storage:
            machine.stop()

    def wait_for_workers(self):
        eventually(lambda: self.coordinators[0].health()["workers"] == 2 * len(self.workers))

    @property
    def admin(self):
        return admin_login(self.root, *(f"{machine.host}:{API_PORT}" for machine in self.coordinators))

    def command(self, *arguments):
        """Runs `loomsplit` as the administrator, and gives what it printed."""
        variables = {f"LOOMSPLIT_{name.upper()}": str(value) for name, value in self.admin.items()}
        done = run_program(*arguments, env=variables, timeout=PATIENCE)
        assert done.returncode == 0, done.stderr
        return done.stdout

    def await_repair(self):
        self.command("await-repair", "--config", self.coordinators[0].folder / "node.toml")

    def user(self):
        return ls.connect(**{**self.admin, "token": self.token})

    def put_to_use(self):
        self.token = self.command("user", "add", "ada").strip()
        self.array = np.random.default_rng().random(3 << 20)  # Six chunks, so that their homes differ.
        self.upload = self.user().upload(self.array).id
        self.submit(2).wait(PATIENCE)

    def submit(self, trips, **options):
        graph = ls.trace(_generators, seeds=SEEDS, trips=0)
        run = self.user().submit(graph, {"seeds": SEEDS, "trips": trips}, workers=256, **options)
        self.trips[run.id] = trips
        return run

    def start_long_run(self):
        run = self.submit(LONG_TRIPS, checkpoint_every=0.05)
        eventually(lambda: run.status()["checkpoints"])
        return run

    def assert_nothing_is_lost(self):
        client = self.user()
        self.submit(4)
        assert np.array_equal(client.uploaded(self.upload).read(), self.array)
        for run, trips in self.trips.items():
            expected = SEEDS * pow(MULTIPLIER, trips, MODULUS) % MODULUS
            assert np.array_equal(client.run(run).result(timeout=PATIENCE)["state"], expected)


@contextlib.contextmanager
def site_in_use(root, coordinators=3, workers=1, storage=1, program=PROGRAM, voter=None):
    with machines(root, coordinators, workers, storage, program, voter) as everyone:
        site = Site(root, everyone, coordinators, workers)
        site.start(program)
        site.put_to_use()
        yield site


def copy_while_it_runs(source, target):
    """As `rsync -a` does, this passes over files that vanish."""

    def copy(file, to):
        with contextlib.suppress(FileNotFoundError):
            shutil.copy2(file, to)

    shutil.copytree(source, target, copy_function=copy)


def back_up(site):
    first, *others = site.coordinators
    site.command("hold-store", "--config", first.folder / "node.toml")
    first.stop()
    shutil.copytree(first.data, site.root / "backup" / first.host)
    first.start()
    for machine in others + site.storage:
        copy_while_it_runs(machine.data / "store", site.root / "backup" / machine.host / "store")
    site.wait_for_workers()


def insist(site):
    """The recovery gives way to the others' later records, and is then made again from what it has kept."""
    first, *others = site.coordinators + site.storage
    for machine in first, *others:
        machine.start()
    eventually(lambda: f"{first.host} had other records" in "".join(first.health()["warnings"]))
    for machine in *others, first:
        machine.stop()
    shutil.move(first.data / "etcd/differed", first.data / "etcd/data")
    assert "has 2 runs" in site.command("recover", "--config", first.folder / "node.toml")


def restore(site, keep_the_others_etcd):
    first, last = site.coordinators[0], site.coordinators[-1]
    if keep_the_others_etcd:
        first.stop()
        mark = last.marks()[last.host]
        eventually(lambda: last.marks()[last.host] >= mark + 6)
    site.stop()
    for machine in site.coordinators + site.storage:
        shutil.rmtree(machine.data / "store" if keep_the_others_etcd and machine is not first else machine.data)
        shutil.copytree(site.root / "backup" / machine.host, machine.data, dirs_exist_ok=True)
    assert "has 2 runs" in site.command("recover", "--config", first.folder / "node.toml")
    if keep_the_others_etcd:
        insist(site)
    first.start()
    eventually(first.health)
    for machine in site.everyone[1:]:
        machine.start()
    site.wait_for_workers()
