#!/usr/bin/python3
"""Loads a cluster as many users, records what each sent and got, and reads everything back at the end.

It knows nothing of faults and judges nothing; checker.py does. Give it a cluster that has no other runs, with the
administrator's LOOMSPLIT_URL, LOOMSPLIT_CA and LOOMSPLIT_TOKEN. SIGTERM makes it finish its runs and read them back.
"""

import argparse
import contextlib
import functools
import itertools
import os
import random
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

import loomsplit as ls
from loomsplit._cluster.session import Session
from loomsplit.cluster import find_program
from programs import SAVED, STAGES, Job, draw_job, draw_whole_array_job
from record import Recorder, describe_array, describe_logs, describe_outputs, describe_saved, read_record
from relay import Relay

ENDED = ("succeeded", "failed", "cancelled")
POLL_SECONDS = 0.2
FINISHING_SECONDS = 180  # What hasn't ended this long after the load stops is left for the checker to report.
LARGE_ROWS = 128  # A state of 2 MiB, whose shards are large enough for a site's store.
LIMITED_USER, LIMITED_QUEUE = "limited", 2


class GaveUp(Exception):
    pass


class Ending:
    def __init__(self, awaits_progress=False):
        self.asked = threading.Event()
        self.deadline = float("inf")
        self.awaits_progress = awaits_progress
        self.furthest = {}

    def ask(self, *_):
        self.deadline = min(self.deadline, time.monotonic() + FINISHING_SECONDS)
        self.asked.set()

    def note(self, status):
        """Busy cores promise no pace, so new work starts the wait again. Work that an attempt repeats doesn't."""
        for name, loop in status.get("loops", {}).items():
            if loop["iterations"] > self.furthest.get((status["id"], name), 0):
                self.furthest[status["id"], name] = loop["iterations"]
                if self.awaits_progress and self.asked.is_set():
                    self.deadline = time.monotonic() + FINISHING_SECONDS

    def pause(self, seconds):
        if time.monotonic() > self.deadline:
            raise GaveUp
        time.sleep(seconds)


def connect(token, rng):
    urls = os.environ["LOOMSPLIT_URL"].split(",")
    return connect_in_order(rng.sample(urls, len(urls)), token)


def connect_in_order(urls, token):
    client = ls.connect(",".join(urls), token)
    client._session = Session(client.url, token, os.environ.get("LOOMSPLIT_CA"), None, first=0)
    return client


def connect_to_each(token):
    """For each coordinator, a client that asks it first."""
    urls = os.environ["LOOMSPLIT_URL"].split(",")
    return [connect_in_order(urls[first:] + urls[:first], token) for first in range(len(urls))]


def open_place(options):
    import places  # Only then does it need zarr, and tests/cluster on its path.

    return places.Bucket(options.place, options.s3) if options.s3 else places.Folder(options.place)


class Person:
    """One client, which does one thing at a time."""

    def __init__(self, name, user, tokens, options, ending):
        self.user, self.token, self.ending = user, tokens[user], ending
        self.rng = random.Random(f"{options.seed}/{name}")
        self.keys = (f"{name}/{number}" for number in itertools.count())
        self.recorder = Recorder(options.record, name)
        self.staged = set()  # The runs that save values.
        self.place = options.place and open_place(options)
        self.targets = {}  # Of the runs whose output `x` is a file.
        self.client, self.second_client = connect(tokens[user], self.rng), connect(tokens[user], self.rng)
        self.strangers = {
            "NotFound": connect(tokens[self.rng.choice(sorted(tokens.keys() - {user}))], self.rng),
            "Denied": connect("loomsplit_wrong", self.rng),
        }

    def insist(self, op, action, **sent):
        """Repeats a call whose outcome is unknown, or that is refused for want of space."""
        while True:
            event = self.recorder.call(op, action, user=self.user, **sent)
            lasting = "queue is full" in event.get("message", "") or "belongs to run" in event.get("message", "")
            if event.get("error") not in ("Unavailable", "Refused") or lasting:
                return event.get("got")
            self.ending.pause(0.5)

    def submit(self, job, key, client=None, x=None, **options):
        def send():
            inputs = job.inputs if x is None else {**job.inputs, "x": x}
            return (client or self.client).submit(job.graph, inputs, key=key, **options).id

        run_id = self.insist("submit", send, key=key, job=job, options=options)
        if job.has_stages:
            self.staged.add(run_id)
        return run_id and self.client.run(run_id)

    def watch(self, run, seconds=float("inf")):
        until = time.monotonic() + seconds
        while True:
            status = self.insist("status", run.status, run=run.id)
            if run.id in self.targets:
                self.insist("peek", lambda: self.peek(self.targets[run.id]), run=run.id)
            if status is None or status["state"] in ENDED or time.monotonic() > until:
                return status
            self.ending.note(status)
            self.ending.pause(POLL_SECONDS)

    def peek(self, location):
        array = self.place.load(location)
        return None if array is None else describe_array(array)

    def finish(self, run):
        while (status := self.watch(run)) and status["resumable"]:
            self.glance(run)
            self.insist("resume", lambda: run.resume(time_limit=3600).id, run=run.id)
            self.ending.pause(POLL_SECONDS)
        self.collect(run)

    def collect(self, run, **marks):
        def read_result():
            outputs = run.result(timeout=0)
            files = {name: self.peek(each.location) for name, each in outputs.items() if hasattr(each, "location")}
            return describe_outputs({name: outputs[name] for name in outputs.keys() - files}) | files

        self.insist("result", read_result, run=run.id, **marks)
        self.insist("report", run.report, run=run.id, **marks)
        self.insist("logs", lambda: describe_logs(run.logs(follow=True)), run=run.id, **marks)
        self.read_saved(run, **marks)

    def read_saved(self, run, **marks):
        def read():
            values = run.saved(SAVED)
            return describe_saved(zip(values, values.iterations))

        if run.id in self.staged:
            self.insist("saved", read, run=run.id, **marks)

    def glance(self, run):
        """Reads what a run that has been stopped has to show so far."""

        def read_state():
            state = run.state(STAGES)
            return {"iteration": state.iteration, "x": describe_array(state.value[1])}

        self.insist("logs", lambda: describe_logs(run.logs()), run=run.id)
        self.read_saved(run)
        status = self.insist("status", run.status, run=run.id)
        if status and any(each["loop"] == STAGES and each["durable"] for each in status["checkpoints"]):
            self.insist("state", read_state, run=run.id)

    def plain(self, job, **options):
        if run := self.submit(job, next(self.keys), **options):
            self.finish(run)

    def repeated_key(self, job, **options):
        key = next(self.keys)
        if run := self.submit(job, key, **options):
            self.submit(job, key, self.second_client, **options)
            self.submit(job._replace(seed=job.seed + 1), key, **options)
            self.finish(run)
            self.submit(job, key, self.second_client, **options)

    def cancelled(self, job, **options):
        if run := self.submit(job, next(self.keys), **options):
            self.watch(run, self.rng.uniform(0, 1.5))
            self.insist("cancel", run.cancel, run=run.id)
            (self.finish if self.rng.random() < 0.75 else self.collect)(run)

    def inspected(self, job, **options):
        """Cancelled once a stage has a checkpoint, so that there is a state to read."""
        if run := self.submit(job, next(self.keys), **options):
            while (status := self.watch(run, 0)) and status["state"] not in ENDED:
                if any(each["loop"] == STAGES for each in status.get("checkpoints", [])):
                    self.insist("cancel", run.cancel, run=run.id)
                    break
                self.ending.note(status)
                self.ending.pause(POLL_SECONDS)
            self.finish(run)

    def timed_out(self, job, **options):
        self.plain(job, time_limit=self.rng.uniform(0.05, 1), **options)

    def uploaded(self, job, **options):
        x = job.inputs["x"]
        if array_id := self.insist("upload", lambda: self.client.upload(x).id, sent=describe_array(x)):
            self.pry(lambda client: client.uploaded(array_id).id, f"read upload {array_id}")
            handle = []
            self.insist("find_upload", lambda: handle.append(self.client.uploaded(array_id)), array=array_id)
            if handle:
                self.plain(job, x=handle[0], **options)

    def filed(self, job, **options):
        """From a file to a file, at whose path it looks with each poll."""
        key, handle = next(self.keys), []
        name = key.replace("/", "-")
        source = self.place.save(f"{name}-in.npy", job.inputs["x"])
        target = f"{self.place.location}/{name}{self.rng.choice(['.npy', '.zarr'])}"
        self.insist("find_file", lambda: handle.append(self.place.handle(self.client, source)))
        if handle and (run := self.submit(job, key, x=handle[0], outputs={"x": target}, **options)):
            self.targets[run.id] = target
            self.finish(run)

    def swept(self, job, **options):
        """Twice with one key, through two clients. Each case is also recorded as a submission of its own."""
        key, jobs, ids = next(self.keys), [job._replace(seed=job.seed + offset) for offset in range(3)], []

        def send(client):
            return [run.id for run in client.sweep(job.graph, [each.inputs for each in jobs], key=key, **options)]

        for client in (self.client, self.second_client):
            ids = self.insist("sweep", lambda: send(client), key=key) or []
            for index, (case, run_id) in enumerate(zip(jobs, ids)):
                sent = {"user": self.user, "key": f"{key}/{index}", "job": case, "options": options}
                self.recorder.write("submit", time.time(), **sent, got=run_id)
        for run in map(self.client.run, ids):
            self.finish(run)

    def deleted(self, job, **options):
        if run := self.submit(job, next(self.keys), **options):
            self.finish(run)
            self.insist("delete", run.delete, run=run.id)
            self.insist("status", self.second_client.run(run.id).status, run=run.id)
            self.insist("delete", self.second_client.run(run.id).delete, run=run.id)

    def revoked(self, *_, **__):
        """A guest's token works at every coordinator, and then at none."""
        guest = next(self.keys).replace("/", "-")
        with ls.connect() as admin:
            if token := self.insist("add_user", lambda: admin.add_user(guest, replace=True), guest=guest):
                clients = connect_to_each(token)
                for client in clients:
                    self.insist("visit", client.runs, guest=guest)
                self.insist("remove_user", lambda: admin.remove_user(guest), guest=guest)
                self.be_denied(clients, guest)

    @contextlib.contextmanager
    def late_try(self, token):
        """Gives a client whose next change is held up on its way, and arrives only once the block has ended."""
        urls = os.environ["LOOMSPLIT_URL"].split(",")
        with Relay(self.rng.choice(urls), os.environ["LOOMSPLIT_CA"]) as relay:
            relay.hold_next()
            with connect_in_order([relay.url, *self.rng.sample(urls, len(urls))], token) as client:
                yield client
            self.recorder.call("late_tries", relay.release)

    def submitted_late(self, job, **options):
        with self.late_try(self.token) as client:
            if run := self.submit(job, next(self.keys), client, **options):
                self.finish(run)
                self.insist("delete", run.delete, run=run.id)

    def cancelled_late(self, job, **options):
        if run := self.submit(job, next(self.keys), **options):
            with self.late_try(self.token) as client:
                status = self.insist("cancel", client.run(run.id).cancel, run=run.id)
                if status and status["resumable"]:
                    self.insist("resume", lambda: client.run(run.id).resume(time_limit=3600).id, run=run.id)
            self.finish(run)

    def deleted_late(self, job, **_):
        x = job.inputs["x"]
        if array_id := self.insist("upload", lambda: self.client.upload(x).id, sent=describe_array(x)):
            with self.late_try(self.token) as client:
                self.insist("delete_upload", lambda: client._session.call("DELETE", f"/v1/arrays/{array_id}"))
                self.insist("upload", lambda: client.upload(x).id, sent=describe_array(x))

    def replaced_late(self, *_, **__):
        guest = next(self.keys).replace("/", "-")
        with self.late_try(os.environ["LOOMSPLIT_TOKEN"]) as admin:
            old, new = [self.insist("add_user", lambda: admin.add_user(guest, replace=True), guest=guest) for _ in "12"]
        with connect(new, self.rng) as client, ls.connect() as admin:
            self.insist("visit", client.runs, guest=guest)
            self.be_denied(connect_to_each(old), guest)
            self.insist("remove_user", lambda: admin.remove_user(guest), guest=guest)

    def be_denied(self, clients, guest):
        for client in clients:
            with client:
                self.insist("pry", client.runs, what=f"use the revoked token of {guest}", expected="Denied")

    def spied_on(self, job, **options):
        if run := self.submit(job, next(self.keys), **options):
            self.pry(lambda client: client.run(run.id).cancel(), f"cancel run {run.id}")
            self.finish(run)
            # Like deleting a run that doesn't exist, this is no error. It must delete nothing.
            self.insist("pry", self.strangers["NotFound"].run(run.id).delete, what=f"delete {run.id}", expected=None)
            method = self.rng.choice(["status", "report", "result", "logs", "resume"])
            self.pry(lambda client: repr(list(getattr(client.run(run.id), method)())), f"{method} of run {run.id}")

    def pry(self, action, what):
        expected, client = self.rng.choice(list(self.strangers.items()))
        self.insist("pry", lambda: action(client), what=what, expected=expected)

    def burst(self, job, **options):
        jobs = [job._replace(seed=job.seed + offset) for offset in range(2 * LIMITED_QUEUE)]
        for run in filter(None, [self.submit(each, next(self.keys), **options) for each in jobs]):
            self.finish(run)

    def work(self, long, think_seconds, widths, draw):
        habits = [self.plain] * 4 + [self.repeated_key, self.cancelled, self.timed_out, self.uploaded, self.spied_on]
        habits += [] if long else [self.swept, self.deleted, self.revoked]
        habits += [self.cancelled_late] + ([] if long else [self.submitted_late, self.deleted_late, self.replaced_late])
        while not self.ending.asked.wait(0 if long else self.rng.uniform(0, 2 * think_seconds)):
            habit = self.burst if self.user == LIMITED_USER else self.rng.choice(habits)
            job, workers = draw(self.rng), self.rng.choice(widths) or None
            habit(job, workers=workers, checkpoint_every=self.rng.choice([None, 0.3, 0.3, 0.05]))

    def repeat(self, habit, draw, widths):
        """At least once, so that no record lacks it."""
        while True:
            habit(self, draw(self.rng), workers=self.rng.choice(widths), checkpoint_every=0.3)
            if self.ending.asked.wait(POLL_SECONDS):
                return

    def read_back(self, events):
        self.insist("list", lambda: self.client.runs(limit=None))
        mine = [event for event in events if event.get("user") == self.user and "got" in event]
        jobs = {event["got"]: Job(*event["job"]) for event in mine if event["op"] == "submit"}
        self.staged.update(run_id for run_id, job in jobs.items() if job.has_stages)
        for run in map(self.client.run, jobs):
            status = self.insist("status", run.status, run=run.id, last=True)
            if status and status["state"] in ENDED:
                self.collect(run, last=True)
        for array in {event["got"] for event in mine if event["op"] == "upload"}:
            self.insist("download", lambda: describe_array(self.client.uploaded(array).read()), array=array)
        for event in (event for event in mine if event["op"] == "add_user"):
            self.be_denied(connect_to_each(event["got"]), event["guest"])


def add_user(name, *flags):
    command = [find_program(), "user", "add", name, *flags]
    return subprocess.run(command, check=True, capture_output=True, text=True).stdout.strip()


def all_at_once(tasks):
    with ThreadPoolExecutor(len(tasks)) as pool:
        futures = [pool.submit(*task) for task in tasks]
        while wait(futures, POLL_SECONDS).not_done:
            pass  # Only this thread runs Python's handlers, and a signal that goes to another doesn't wake it.
        for future in futures:
            if not isinstance(future.exception(), GaveUp):
                future.result()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", help="the folder to write")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--users", type=int, default=4)
    parser.add_argument("--clients", type=int, default=8, help="clients with short runs")
    # These light graphs span machines only if they ask for a number of workers.
    parser.add_argument("--widths", type=int, nargs="+", default=[0, 256, 256, 1, 2, 4, 8, 8], metavar="WORKERS",
                        help="for short runs to choose from; 0 leaves it open")
    parser.add_argument("--long-widths", type=int, nargs="+", default=[8, 256, 3], metavar="WORKERS",
                        help="a client with long runs for each")
    parser.add_argument("--array-widths", type=int, nargs="+", default=[8, 256], metavar="WORKERS",
                        help="the same, with programs on whole arrays")
    parser.add_argument("--long-trips", type=int, default=16000, help="the size of the longest runs")
    parser.add_argument("--open-trips", type=int, default=100000, help="the same for open widths, which may move")
    parser.add_argument("--long-devices", type=int, default=8, help="the most devices that a long run is pinned to")
    parser.add_argument("--think", type=float, default=3, help="a client's mean pause between short runs, in seconds")
    parser.add_argument("--maps", action="store_true", help="a further client, whose programs have `ls.map`")
    parser.add_argument("--large", action="store_true", help="a further client, whose arrays have megabytes")
    parser.add_argument("--place", help="a marked folder or s3://BUCKET, for a further client's inputs and outputs")
    parser.add_argument("--s3", metavar="FILE", help="that bucket's endpoint and keys, as `init` takes them")
    parser.add_argument("--any-load", action="store_true", help="the cores are busy, so wait for runs that advance")
    options = parser.parse_args()
    ending = Ending(awaits_progress=options.any_load)
    signal.signal(signal.SIGTERM, ending.ask)

    users = [f"user{number}" for number in range(options.users)]
    tokens = {user: add_user(user) for user in users}
    tokens[LIMITED_USER] = add_user(LIMITED_USER, "--max-queued", str(LIMITED_QUEUE))

    def trips_on(width):
        return options.long_trips if width else options.open_trips

    widths = options.widths
    roles = {f"client{n}": (False, options.think, widths, draw_job) for n in range(options.clients)}
    roles["arrays"] = (False, options.think, widths, draw_whole_array_job)
    for n, width in enumerate(options.long_widths):
        devices = min(max(width, 8), options.long_devices)
        draw = functools.partial(draw_job, long_trips=trips_on(width), long_devices=devices)
        roles[f"long{n}"] = (True, 0, [width], draw)
    for n, width in enumerate(options.array_widths):
        draw = functools.partial(draw_whole_array_job, long_trips=trips_on(width))
        roles[f"long-arrays{n}"] = (True, 0, [width], draw)
    # The slowest to compile again, and the only one with groups. A draw among all shapes would seldom meet a fault.
    for shape in "all_solvers", "row":
        draw = functools.partial(draw_whole_array_job, long_trips=options.long_trips, shape=shape)
        roles[f"long-{shape}"] = (True, 0, options.array_widths[:1], draw)
    tasks = [(Person("bursts", LIMITED_USER, tokens, options, ending).work, False, 3 * options.think, widths, draw_job)]
    for (name, role), user in zip(roles.items(), itertools.cycle(users)):
        tasks.append((Person(name, user, tokens, options, ending).work, *role))
    further = {"maps": (Person.inspected, "mapped", 8)} if options.maps else {}
    if options.large:
        further["large"] = (Person.inspected, "lookup", LARGE_ROWS)
    if options.place:
        with ls.connect() as admin:
            admin.set_folders(users[0], write=options.place)
        further["files"] = (Person.filed, "stencil", 8)
    for name, (habit, shape, rows) in further.items():
        draw = functools.partial(draw_whole_array_job, long_trips=options.long_trips, shape=shape, rows=rows)
        tasks.append((Person(name, users[0], tokens, options, ending).repeat, habit, draw, options.array_widths))
    print("loading", flush=True)
    all_at_once(tasks)

    events, ending = read_record(options.record), Ending()
    ending.ask()
    all_at_once([(Person(f"last-{user}", user, tokens, options, ending).read_back, events) for user in tokens])


if __name__ == "__main__":
    main()
