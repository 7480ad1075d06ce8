#!/usr/bin/python3
"""Holds a record against the promises in docs/researchers/promises.md. It needs no cluster.

If you cause the faults yourself, give each a line in the record's faults.jsonl, with Unix times by the load's clock:

    {"op": "fault", "kind": "power cut", "scope": "majority", "start": 1800000000.0, "end": 1800000020.0}

The scope selects the timeout: `worker`, `coordinator`, or none for `majority` and `space`. A coordinator's fault
that left the scheduler alone should say `"hit_scheduler": false`, and one that took most storage nodes
`"stops_store": true`.
"""

import argparse
import functools
import itertools
import json
import math
import sys
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import loomsplit as ls
from programs import CHECK_MESSAGE, ROW, Job
from record import describe_logs, describe_outputs, describe_saved, read_record

# The stated timeouts, in seconds.
WORKER_TIMEOUT, SCHEDULER_TIMEOUT, ERROR_TIMEOUT = 5, 10, 30
TURN_TIMEOUT = 30  # The half-life of a user's past use.
LONGEST_YIELD = 60
BUSY_TIMEOUT = 180  # No promise: how long a run may go without a new iteration, however busy the cores.
NOT_ADOPTED = "the scheduler changed"
ANSWER_TIMEOUT = SCHEDULER_TIMEOUT + 5  # With a majority. A client may wait for 5 s on a silent coordinator.
REQUESTS_IN_CALL = {"submit": 3, "sweep": 3, "upload": 3, "result": 3, "download": 3, "logs": 2, "saved": 5, "state": 3}


class Answer(NamedTuple):
    outputs: dict | None  # None if the run fails.
    logs: dict
    saved: list
    iterations: dict
    error: str | None = None


@functools.cache
def reference(job):
    logged, saved = [], []
    hooks = {"on_log": lambda *entry: logged.append(entry), "on_save": lambda _, *entry: saved.append(entry)}
    try:
        outputs = ls.run_local(job.graph, job.inputs, **hooks)
    except ls.RunFailed as error:
        return Answer(None, describe_logs(logged), describe_saved(saved), {}, str(error))
    counts = {name: int(array) for name, array in outputs.items() if array.ndim == 0}
    return Answer(describe_outputs(outputs), describe_logs(logged), describe_saved(saved), counts)


class History:
    def __init__(self, events):
        self.calls = [event for event in events if event["op"] not in ("fault", "layout")]
        self.layout = next((event for event in events if event["op"] == "layout"), {})
        self.faults = [event for event in events if event["op"] == "fault"]
        self.submissions = {}  # The first that gave each run.
        for event in self.answered("submit"):
            self.submissions.setdefault(event["got"], event)
        self.by_run = defaultdict(list)
        for event in self.calls:
            if "run" in event:
                self.by_run[event["run"]].append(event)

    def of(self, *ops):
        return [event for event in self.calls if event["op"] in ops]

    def answered(self, *ops):
        return [event for event in self.of(*ops) if "got" in event]

    def job(self, run):
        return Job(*self.submissions[run]["job"])

    def views(self, run):
        """The calls that showed the run's state, in order."""
        return [e for e in self.by_run[run] if e["op"] in ("status", "report", "cancel") and "got" in e]

    def was_complete(self, run, before):
        """Whether it had been seen to succeed, or to fail for good."""
        statuses = (view["got"] for view in self.views(run) if view["end"] <= before)
        return any(status["state"] in ("succeeded", "failed") and not status["resumable"] for status in statuses)

    def sent(self, op, run, before):
        return any(event["op"] == op and event["start"] < before for event in self.by_run[run])

    def under(self, scopes, start, end):
        """Whether a fault of one of these scopes was in force, or being recovered from, at some time in between."""
        return any(
            fault["scope"] in scopes and fault["start"] <= end and start <= fault["end"] + SCHEDULER_TIMEOUT
            for fault in self.faults
        )


def is_iterating(status):
    return "queue" not in status and any(loop["iterations"] for loop in status["loops"].values())


def awaits_its_turn(status):
    is_aside = any(move["set_aside"] and move["attempt"] == status["attempts"] for move in status.get("moves", []))
    return status["state"] == "queued" or (status["state"] == "running" and is_aside)


def is_next(event):
    return awaits_its_turn(event["got"]) and event["got"].get("queue", {}).get("place", 1) == 1


def setbacks(status):
    return status.get("failures", []) + status.get("moves", [])


def exact(history):
    for event in history.answered("result"):
        if event["got"] != reference(history.job(event["run"])).outputs:
            yield f"run {event['run']} gave outputs that the single-machine run doesn't: {event['got']}"


def whole_or_absent(history):
    """An output file is right from the moment that it appears, stays, and is there once its run has succeeded."""
    appeared = set()
    for event in history.answered("peek"):
        run, got = event["run"], event["got"]
        has_succeeded = any(v["got"]["state"] == "succeeded" and v["end"] <= event["start"] for v in history.views(run))
        if got is not None:
            appeared.add(run)
            if got != (reference(history.job(run)).outputs or {}).get("x"):
                yield f"the output file of run {run} held what the single-machine run doesn't give: {got}"
        elif has_succeeded or run in appeared:
            yield f"the output file of run {run} was missing at {event['start']:.1f}"


def logged_once(history):
    for event in history.answered("logs"):
        run, got = event["run"], event["got"]
        answer = reference(history.job(run))
        whole = history.was_complete(run, event["start"])
        expected = answer.logs if whole else {name: answer.logs.get(name, [])[: len(got[name])] for name in got}
        if got != expected:
            yield f"run {run} logged other values than the single-machine run"


def saved_once(history):
    for event in history.answered("saved"):
        run, got = event["run"], event["got"]
        expected = reference(history.job(run)).saved
        if got != (expected if history.was_complete(run, event["start"]) else expected[: len(got)]):
            yield f"run {run} saved other values than the single-machine run: {got}"


def true_state(history):
    """The state after a stage is the value that the stage saved."""
    for event in history.answered("state"):
        run, done = event["run"], event["got"]["iteration"]
        if done and f"[{done - 1}] {event['got']['x']}" not in reference(history.job(run)).saved:
            yield f"run {run} has a checkpoint after {done} stages that the single-machine run never reached"


def steps(point):
    return tuple((step["loop"], step["iteration"]) for step in [*point["path"], point])


def covers(start, saved):
    """Whether an attempt that resumes from `start` skips the work that `saved` holds."""

    def members(name):
        first, _, last = name.rstrip("'").partition(" to ")
        return set(ROW[ROW.index(first) : ROW.index(last) + 1] if last else [name])

    *outer, (loop, iteration) = start
    if len(saved) <= len(outer) or list(saved[: len(outer)]) != outer:
        return False
    saved_loop, saved_iteration = saved[len(outer)]
    if members(saved_loop) < members(loop):
        return iteration > 0
    return saved_loop == loop and iteration >= saved_iteration + (len(saved) > len(outer) + 1)


def keeps_progress(history):
    """Values that were shown stay. An attempt skips the work of each checkpoint that counted before it began, even if
    no poll saw that in time. Only several faults, or the loss of several machines, may cost a quick one."""

    def may_lose_quick(start, end):
        faults = [fault for fault in history.faults if fault["start"] <= end and start <= fault["end"]]
        return len(faults) > 1 or any(fault["scope"] == "majority" for fault in faults)

    for run, submission in history.submissions.items():
        views = history.views(run)
        counted_by, begun_after = {}, defaultdict(float)
        for view in views:
            status, attempt = view["got"], view["got"]["attempts"]
            begun_after[attempt + 1] = view["end"]
            for each in status.get("checkpoints", []):
                # A scheduler's clock may be wrong.
                at = each["at"] if submission["start"] <= each["at"] <= view["end"] else view["end"]
                counted_by.setdefault((steps(each), each["attempt"], each["durable"]), at)
            for each in setbacks(status):
                if submission["start"] <= each["at"] <= view["end"]:
                    begun_after[each["attempt"] + 1] = max(begun_after[each["attempt"] + 1], each["at"])
        judged = set()
        for view in (each for each in views if each["op"] == "status"):
            status, attempt = view["got"], view["got"]["attempts"]
            has_begun = status["state"] == "succeeded" or (status["state"] == "running" and is_iterating(status))
            if not has_begun or attempt in judged:
                continue
            judged.add(attempt)
            begun = max(begun_after[number] for number in range(attempt + 1))
            for (saved, taken_in, durable), at in counted_by.items():
                is_due = taken_in < attempt and at <= begun and (durable or not may_lose_quick(at, view["end"]))
                if is_due and not any(covers(steps(start), saved) for start in status["resumed_from"]):
                    yield f"run {run} had saved {saved}, and its attempt {attempt} started before that"
        for op, count in [("logs", lambda got: sum(map(len, got.values()))), ("saved", len)]:
            counts = [count(e["got"]) for e in history.by_run[run] if e["op"] == op and "got" in e]
            if counts != sorted(counts):
                yield f"the {op} values of run {run} became fewer: {counts}"


def agreement(history):
    for event in history.answered("report"):
        run, report = event["run"], event["got"]
        if report["state"] != "succeeded":
            continue
        counted = reference(history.job(run)).iterations
        for name in counted.keys() - report["loops"].keys():
            yield f"run {run} has no report on the loop {name}"
        for name, loop in report["loops"].items():
            seen = {(w["instances"], w["iterations"], w["digest"]) for w in loop["workers"].values()}
            if len(seen) != 1:
                yield f"the workers of run {run} disagree on the loop {name}: {sorted(seen)}"
            elif name in counted:
                iterations = seen.pop()[1]
                if iterations != counted[name]:
                    yield f"run {run} made {iterations} iterations of {name}, and not {counted[name]}"


def window(history):
    for event in history.answered("report"):
        for name, loop in event["got"]["loops"].items():
            bound = min(history.job(event["run"]).window, loop["window"])
            if loop["max_in_flight"] > bound:
                yield f"run {event['run']} had {loop['max_in_flight']} iterations of {name} in flight, over {bound}"


def width(history):
    for event in history.answered("report"):
        used, bound = len(event["got"]["workers"]), history.submissions[event["run"]]["options"].get("workers")
        if bound and used > bound:
            yield f"run {event['run']} had {used} workers, over {bound}"


def true_teams(history):
    """A team keeps to one machine, and to the size that the cluster forces."""
    for event in history.answered("report"):
        for team in event["got"].get("teams", []):
            if spread(team) != "one machine" or len(team) > (history.layout.get("team") or math.inf):
                yield f"run {event['run']} had the team {team}"


def stays_drained(history):
    """From when a machine is shown as drained until that is undone, it has no run."""
    for fault in (each for each in history.faults if "drained" in each):
        since, until = fault["drained"]
        for event in history.answered("status"):
            status = event["got"]
            if since <= event["start"] and event["end"] <= until and status["state"] == "running":
                is_live = is_iterating(status) and all(e["attempt"] != status["attempts"] for e in setbacks(status))
                if is_live and any(worker.startswith(f"{fault['victim']}/") for worker in status["computing"]):
                    yield f"run {event['run']} computed on the drained {fault['victim']}"


def one_run_per_key(history):
    first = {}
    for event in history.answered("submit"):
        earlier = first.setdefault((event["user"], event["key"]), event)
        if (earlier["got"], earlier["job"]) != (event["got"], event["job"]):
            yield f"the key {event['key']} was accepted for two runs or two contents: {earlier['got']}, {event['got']}"
        if history.submissions[event["got"]]["key"] != event["key"]:
            yield f"two keys were given run {event['got']}"
    for event in history.answered("list"):
        for run in event["got"]:
            if run["id"] not in history.submissions:
                yield f"run {run['id']} exists, but no client was told of it"


def durable(history):
    listed = {run["id"] for event in history.answered("list") for run in event["got"]}
    for run in history.submissions.keys() - {event["run"] for event in history.of("delete")}:
        last = {event["op"]: event["got"] for event in history.by_run[run] if event.get("last") and "got" in event}
        parts = {"result", "report", "logs"} | ({"saved"} if history.job(run).has_stages else set())
        if run not in listed or "status" not in last:
            yield f"run {run} was acknowledged, and wasn't found at the end"
        elif last["status"]["state"] == "succeeded" and not parts <= last.keys():
            yield f"run {run} succeeded, and couldn't be read at the end"
    read = {(event["user"], event["array"]): event["got"] for event in history.answered("download")}
    for event in history.answered("upload"):
        if read.get((event["user"], event["got"])) != event["sent"]:
            yield f"the upload {event['got']} was missing or different at the end"


def stays_deleted(history):
    listed = {run["id"] for event in history.answered("list") for run in event["got"]}
    for event in history.answered("delete"):
        run = event["run"]
        if run in listed or any(view["start"] >= event["end"] for view in history.views(run)):
            yield f"run {run} was deleted, and then seen again"


def never_late(history):
    """A late submission, deletion or token shows in other checks: as a stray run, a lost upload or a denied visit."""
    for run in history.submissions:
        last_change = None
        for event in history.by_run[run]:
            if event["op"] in ("cancel", "resume"):
                last_change = event
            elif event["op"] == "status" and event.get("got", {}).get("state") == "cancelled":
                if last_change and last_change["op"] == "resume" and "got" in last_change:
                    yield f"run {run} was resumed, and then cancelled by an earlier call"


def no_going_back(history):
    for run in history.submissions:
        for earlier, later in itertools.pairwise(history.views(run)):
            before, after = earlier["got"], later["got"]
            reopened = before["resumable"] and history.sent("resume", run, later["end"])
            ended = before["state"] not in ("queued", "running") and not reopened
            if after["attempts"] < before["attempts"] or (ended and after["state"] != before["state"]):
                states = [f"{view['state']} in attempt {view['attempts']}" for view in (before, after)]
                yield f"run {run} was {states[0]}, and then {states[1]}"


def ends_rightly(history):
    def has_cause(run, event):
        status, submission = event["got"], history.submissions[run]
        if status["state"] == "cancelled":
            return history.sent("cancel", run, event["end"])
        if CHECK_MESSAGE in status["error"]:
            return status["error"] == reference(history.job(run)).error
        if "time limit" in status["error"]:
            return status["resumable"] and "time_limit" in submission["options"]
        return status["resumable"] and history.under(["majority", "space"], submission["start"], event["end"])

    for run in history.submissions:
        for event in history.views(run):
            state = event["got"]["state"]
            if state in ("failed", "cancelled") and not has_cause(run, event):
                yield f"run {run} is {state} for no good reason: {event['got']['error']}"
            if state == "succeeded" and reference(history.job(run)).outputs is None:
                yield f"run {run} succeeded, but fails on a single machine"


def resumes(history):
    for run in history.submissions:
        views = history.views(run)
        if any(view["got"]["state"] == "cancelled" and not view["got"]["resumable"] for view in views):
            yield f"run {run} was cancelled, and can't be resumed"
        resumed = any(event["op"] == "resume" and "got" in event for event in history.by_run[run])
        if resumed and views[-1]["got"]["resumable"]:
            yield f"run {run} was resumed, and is still {views[-1]['got']['state']}"


def stalls(history, run):
    """Yields the times between which a running run was seen at the same iterations, or at none.

    Starting one attempt after another is a stall too, and it goes on from the standstill that came before.
    """

    def position(event):
        status = event.get("got", {})
        if status.get("state") != "running" or awaits_its_turn(status):
            return None
        return (status["attempts"], status["loops"]) if is_iterating(status) else "starting"

    since = None
    for key, group in itertools.groupby((e for e in history.by_run[run] if e["op"] == "status"), position):
        events = list(group)
        if key == "starting":
            # The call that first shows a restart has waited out the failover, which is part of the timeout.
            since = since or events[0]["start"]
        else:
            since = key and events[0]["end"]
        if since:
            yield since, events[-1]["start"]


def hits_scheduler(fault):
    return fault["scope"] != "worker" and (fault["scope"] != "coordinator" or fault.get("hit_scheduler", True))


def timeout_of(fault):
    return WORKER_TIMEOUT if fault["scope"] == "worker" else SCHEDULER_TIMEOUT


def spans_of(fault):
    """When it struck, and when the runs that it touched must be back."""
    if fault["scope"] in ("majority", "space"):
        return [(fault["start"], fault["end"] + SCHEDULER_TIMEOUT)]
    return [(time, time + timeout_of(fault)) for time in fault.get("strikes", [fault["start"]])]


def extended(deadline, spans):
    """A fault that comes after the time has run out excuses nothing."""
    for since, until in sorted(spans):
        if since <= deadline:
            deadline = max(deadline, until)
    return deadline


def stall_deadline(history, run, start):
    """A fault starts the timeout again only if it touches the run: if it costs it an attempt, or its scheduler."""
    times = {each["at"] for view in history.views(run) for each in setbacks(view["got"])}

    def has_set_back(fault):
        return any(fault["start"] <= at <= fault["end"] + 1 for at in times)  # A short pause is noticed at its end.

    faults = [fault for fault in history.faults if hits_scheduler(fault) or has_set_back(fault)]
    return extended(start + WORKER_TIMEOUT, [span for fault in faults for span in spans_of(fault)])


def gets_its_turn(history):
    """A run that is first among its user's waits for no longer than a turn, once it claims room. One that was set
    aside first yields for as long as it has executed. Time in which there may have been no scheduler doesn't count."""

    def time_with_scheduler(start, end):
        seconds = 0
        for since, until in gaps:
            seconds += max(0, min(since, end) - start)
            start = max(start, until)
        return seconds + max(0, end - start)

    gaps = sorted(span for fault in history.faults if hits_scheduler(fault) for span in spans_of(fault))
    for run in history.submissions:
        statuses = (event for event in history.by_run[run] if event["op"] == "status" and "got" in event)
        for waits, group in itertools.groupby(statuses, is_next):
            first, *_, last = 2 * list(group)
            yields = min(last["got"]["seconds"]["execute"], LONGEST_YIELD) if last["got"]["state"] == "running" else 0
            if waits and time_with_scheduler(first["end"], last["start"]) > yields + TURN_TIMEOUT:
                yield f"run {run} waited {last['start'] - first['end']:.1f} s for its turn, from {first['end']:.1f}"


def outlives_scheduler(history):
    """An attempt that is iterating when a coordinator fails goes on, unless another fault or its owner ends it.

    A scheduler may also fail after it has stopped an attempt for a move, and before it has recorded that. No client
    can tell, so one attempt may be found gone for each move that was recorded around its fault, or one in all if
    the record's moves were at other times. An attempt that needs the store ends when that is down.
    """

    def has_other_cause(at):
        faults = [fault for fault in history.faults if fault["scope"] == "worker" or fault.get("stops_store")]
        is_near = any(fault["start"] <= at <= fault["end"] + timeout_of(fault) for fault in faults)
        return is_near or history.under(["majority", "space"], at, at)

    def was_wanted(run, failure):
        """A cancel or a time limit excuses no attempt after the one that it has stopped."""
        is_asked = history.sent("cancel", run, failure["at"]) or "time_limit" in history.submissions[run]["options"]
        stopped = (view["got"]["attempts"] for view in history.views(run) if view["got"]["resumable"])
        return is_asked and failure["attempt"] <= min(stopped, default=math.inf)

    lost, moves = {}, set()
    for run in history.submissions:
        views = history.views(run)
        moves.update((run, move["at"]) for view in views for move in view["got"].get("moves", []))
        polls = [view for view in views if view["op"] == "status" and view["got"]["state"] == "running"]
        iterating_by = {poll["got"]["attempts"]: poll["end"] for poll in reversed(polls) if is_iterating(poll["got"])}
        for failure in (each for view in views for each in view["got"].get("failures", [])):
            if not has_other_cause(failure["at"]) and not was_wanted(run, failure):
                lost[run, iterating_by.get(failure["attempt"], math.inf), failure["at"]] = failure.get("cause")
    for fault in (each for each in history.faults if each["scope"] == "coordinator"):
        start, end = fault["start"], fault["end"] + SCHEDULER_TIMEOUT
        causes = {(run, at): cause for (run, since, at), cause in lost.items() if since < start <= at <= end}
        gone = sum(cause == NOT_ADOPTED for cause in causes.values())
        moved = sum(start - SCHEDULER_TIMEOUT <= at <= end for _, at in moves) or bool(moves)
        for (run, at), cause in causes.items():
            if cause != NOT_ADOPTED or gone > moved:
                yield f"run {run} lost an attempt to a coordinator's fault, at {at:.1f}: {cause}"


def stops_advancing(history, run):
    """After the faults. Repeated work is no advance, and a wait behind its user's other runs doesn't count."""
    since = max((fault["end"] for fault in history.faults if fault is not STARVATION), default=-math.inf)
    furthest = Counter()
    for number, event in enumerate(view for view in history.views(run) if view["op"] == "status"):
        status = event["got"]
        counts = Counter({name: loop["iterations"] for name, loop in status.get("loops", {}).items()})
        is_due = is_next(event) or (status["state"] == "running" and not awaits_its_turn(status))
        if number == 0 or counts - furthest or not is_due:
            since = max(since, event["end"])
        furthest |= counts
        if event["start"] - since > BUSY_TIMEOUT:
            return True
    return False


def no_hang(history):
    """Busy cores excuse delays, but every run must still advance, and end."""
    for event in [] if STARVATION in history.faults else history.calls:
        limit = ERROR_TIMEOUT if history.under(["majority", "space"], event["start"], event["end"]) else ANSWER_TIMEOUT
        if event["end"] - event["start"] > limit * REQUESTS_IN_CALL.get(event["op"], 1):
            yield f"a call of {event['op']} took {event['end'] - event['start']:.1f} s, from {event['start']:.1f}"
    for run in history.submissions:
        views = history.views(run)
        if views and views[-1]["got"]["state"] in ("queued", "running"):
            yield f"run {run} never ended: {views[-1]['got']}"
        if stops_advancing(history, run):
            yield f"run {run} reached no new iteration for {BUSY_TIMEOUT} s after the last fault"
        for start, end in stalls(history, run):
            if end > stall_deadline(history, run, start):
                near = [each["kind"] for each in history.faults if each["start"] <= end and start <= each["end"] + 5]
                yield f"run {run} stood still for {end - start:.1f} s, from {start:.1f}, near {near}"


def explicit_errors(history):
    keys = {(event["user"], event["key"]): event["job"] for event in history.answered("submit")}

    def state_after(event):
        return next((e["got"]["state"] for e in history.views(event["run"]) if e["start"] >= event["end"]), None)

    def has_cause(event):
        error, message, times = event["error"], event["message"], (event["start"], event["end"])
        if error == "Unavailable":
            return history.under(["majority", "space"], *times)
        if error == "Refused" and "queue is full" in message:
            return event["user"] == "limited"
        if error == "Refused" and "belongs to run" in message:
            return keys.get((event["user"], event["key"]), event["job"]) != event["job"]
        if error == "Refused":
            return history.under(["space"], *times)
        if (event["op"], error) == ("result", "RunFailed"):
            return state_after(event) in ("failed", "cancelled")
        if (event["op"], error) == ("resume", "Invalid"):  # A call that gave up got through, and the run has ended.
            gave_up = any(e["op"] == "resume" and e.get("error") == "Unavailable" for e in history.by_run[event["run"]])
            return gave_up and state_after(event) in ("succeeded", "failed")
        if error == "NotFound" and "run" in event and event["op"] != "delete":
            return history.sent("delete", event["run"], event["end"])
        return event["op"] == "pry"

    for event in history.calls:
        if "error" in event and not (event["message"] and has_cause(event)):
            yield f"{event['op']} at {event['start']:.1f} raised {event['error']}: {event['message']}"


def isolated(history):
    for event in history.of("pry"):
        if event.get("error") not in (event["expected"], "Unavailable"):
            yield f"a stranger tried to {event['what']}, and got {event.get('error') or event['got']!r}"
    for event in history.answered("list"):
        for run in event["got"]:
            if {run["user"], history.submissions.get(run["id"], run)["user"]} != {event["user"]}:
                yield f"the list of {event['user']} shows another user's run {run['id']}"


def heals(history):
    for fault in history.faults:
        for problem in fault.get("problems", []):
            yield f"{fault['kind']} at {fault['start']:.1f}: {problem}"


CHECKS = [exact, logged_once, saved_once, true_state, agreement, window, width, one_run_per_key, durable]
CHECKS += [keeps_progress, stays_deleted, no_going_back, never_late, ends_rightly, resumes, no_hang, explicit_errors]
CHECKS += [gets_its_turn, outlives_scheduler, isolated, heals, whole_or_absent, true_teams, stays_drained]


# Starved processes are as good as paused, so any number may be away at any time. That excuses no loss or wrong answer.
STARVATION = {"op": "fault", "kind": "starvation", "scope": "majority", "start": -math.inf, "end": math.inf}


def violations(events, any_load=False):
    history = History([*events, STARVATION] if any_load else events)
    with ThreadPoolExecutor() as pool:
        list(pool.map(reference, set(map(history.job, history.submissions))))
    return [(check.__name__, text) for check in CHECKS for text in dict.fromkeys(check(history))]


def interrupted_attempts(history):
    """Counts the failed attempts that some client saw, by whether they spanned machines."""
    counts = Counter()
    for run in history.submissions:
        views = [view["got"] for view in history.views(run)]
        workers = {view["attempts"]: view["computing"] for view in views if view.get("computing")}
        failed = {failure["attempt"] for view in views for failure in view["failures"]}
        counts.update(spread(workers[attempt]) for attempt in failed & workers.keys())
    return dict(counts)


def scheduler_faults_met(history):
    """For each kind of fault of the scheduler, counts the runs that were seen iterating just before it and again once
    a new scheduler could be there: in the same attempt, or in another."""
    counts = {}
    for fault in (each for each in history.faults if each["kind"].startswith("scheduler")):
        tally = counts.setdefault(fault["kind"], Counter())
        for run in history.submissions:
            views = history.views(run)
            before = [view["got"] for view in views if fault["start"] - 2 < view["end"] < fault["start"]]
            after = [view["got"] for view in views if view["start"] > fault["start"] + SCHEDULER_TIMEOUT]
            ended = [view["got"] for view in views[-1:] if view["start"] > fault["start"] + 2]
            if before and before[-1]["state"] == "running" and before[-1]["loops"] and (after or ended):
                tally["survived" if (after or ended)[0]["attempts"] == before[-1]["attempts"] else "restarted"] += 1
    return {kind: dict(tally) for kind, tally in counts.items()}


def spread(workers):
    return "several machines" if len({worker.rpartition("/")[0] for worker in workers}) > 1 else "one machine"


def summary(events):
    """What the record exercised. One without restarts or refusals would prove little."""
    history = History(events)
    reports = list({event["run"]: event["got"] for event in history.answered("report")}.values())
    return {
        "faults": dict(Counter(fault["kind"] for fault in history.faults)),
        "submissions": len(history.of("submit")),
        "runs": dict(Counter(report["state"] for report in reports)),
        "placed_on": dict(Counter(spread(report["workers"]) for report in reports if report["workers"])),
        "interrupted_on": interrupted_attempts(history),
        "scheduler_faults": scheduler_faults_met(history),
        "restarted": sum(bool(report["failures"]) for report in reports),
        "resumed_from_checkpoints": sum(bool(report["resumed_from"]) for report in reports),
        "restarted_shapes": dict(Counter(history.job(report["id"]).shape for report in reports if report["failures"])),
        "moves": dict(Counter("set aside" if m["set_aside"] else "moved" for r in reports for m in r["moves"])),
        "shapes": dict(Counter(history.job(each["id"]).shape for each in reports if each["state"] == "succeeded")),
        "largest_team": max((len(team) for report in reports for team in report.get("teams", [])), default=0),
        "output_files": len({event["run"] for event in history.answered("peek") if event["got"]}),
        "site_objects": history.layout.get("site_objects", 0),
        "states_read": len(history.answered("state")),
        "uploads": len(history.answered("upload")),
        "sweeps": len(history.answered("sweep")),
        "deletions": len({event["run"] for event in history.answered("delete")}),
        "revocations": len(history.answered("remove_user")),
        "late_tries": dict(Counter(status for event in history.answered("late_tries") for status in event["got"])),
        "errors": dict(Counter(event["error"] for event in history.calls if "error" in event)),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", help="the folder that load.py wrote")
    parser.add_argument("--any-load", action="store_true", help="the cores were busy, so judge no time limit")
    options = parser.parse_args()
    events = read_record(options.record)
    found = violations(events, options.any_load) if events else [("record", "it is empty")]
    print(json.dumps(summary(events)))
    for check, text in found:
        print(f"{check}: {text}")
    print(f"{len(found)} violations")
    return 1 if found else 0


if __name__ == "__main__":
    sys.exit(main())
