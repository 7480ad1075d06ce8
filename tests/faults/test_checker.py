"""The checker passes a true record, and catches each way of doctoring it."""

import pytest

from checker import CHECKS, NOT_ADOPTED, reference, violations
from programs import Job

JOB, DOOMED, STAGED = Job("nested", 2, 4, 60, 1), Job("doomed", 2, 4, 5, 2), Job("stencil", 2, 4, 3, 3)
SET_ASIDE = {"attempt": 1, "set_aside": True, "at": 70}


def status(state, attempts=1, error=None, **more):
    usual = {"resumable": False, "resumed_from": [], "seconds": {"execute": 0}}
    return {"state": state, "attempts": attempts, "error": error, **usual, **more}


def report():
    loops = {
        name: {
            "window": 4,
            "max_in_flight": 4,
            "workers": {worker: {"instances": 5, "iterations": count, "digest": "ab"} for worker in ("w0", "w1")},
        }
        for name, count in reference(JOB).iterations.items()
    }
    return status("succeeded", loops=loops, workers=["w0", "w1"])


def point(*iterations):
    *path, last = [{"loop": loop, "iteration": i} for loop, i in zip(["outer", "middle", "inner"], iterations)]
    return {**last, "path": path}


def true_record():
    """Named events, one a second, in this order."""
    answer, doomed, saved = reference(JOB), reference(DOOMED), reference(STAGED).saved
    first, second, third = ({"user": "ann", "run": run} for run in "124")
    submit = {"op": "submit", "user": "ann", "key": "a", "job": list(JOB), "options": {}}
    events = {
        "submit": {**submit, "got": "1"},
        "retry": {**submit, "got": "1"},
        "conflict": {**submit, "job": list(DOOMED), "error": "Refused", "message": "the key belongs to run 1"},
        "running": {"op": "status", **first, "got": status("running", loops={"outer": {"iterations": 1}})},
        "further": {"op": "status", **first, "got": status("running", loops={"outer": {"iterations": 2}})},
        "ended": {"op": "status", **first, "got": status("succeeded")},
        "pry": {"op": "pry", "what": "read run 1", "expected": "NotFound", "error": "NotFound", "message": "no run"},
        "upload": {"op": "upload", "user": "ann", "sent": "digest", "got": "u"},
        "doomed": {**submit, "key": "b", "job": list(DOOMED), "got": "2"},
        "list": {"op": "list", "user": "ann", "got": [{"id": run, "user": "ann"} for run in "124"]},
        "last": {"op": "status", **first, "last": True, "got": status("succeeded")},
        "result": {"op": "result", **first, "last": True, "got": dict(answer.outputs)},
        "report": {"op": "report", **first, "last": True, "got": report()},
        "logs": {"op": "logs", **first, "last": True, "got": {"level": list(answer.logs["level"])}},
        "failed": {"op": "status", **second, "last": True, "got": status("failed", error=doomed.error)},
        "download": {"op": "download", "user": "ann", "array": "u", "got": "digest"},
        "fault": {"op": "fault", "kind": "worker_pause", "scope": "worker", "problems": []},
        "last words": {"op": "logs", **second, "got": {"corner": list(doomed.logs["corner"])}},
        "staged": {**submit, "key": "d", "job": list(STAGED), "options": {"time_limit": 1}, "got": "4"},
        "stopped": {"op": "status", **third, "last": True, "got": status("failed", error="time limit", resumable=True)},
        "saved": {"op": "saved", **third, "got": saved[:2]},
        "saved again": {"op": "saved", **third, "got": saved[:2]},
        "state": {"op": "state", **third, "got": {"iteration": 2, "x": saved[1].removeprefix("[1] ")}},
    }
    return {name: {**event, "start": 100 + i, "end": 100.5 + i} for i, (name, event) in enumerate(events.items())}


def broken_checks(record, any_load=False):
    return {check for check, _ in violations(sorted(record.values(), key=lambda event: event["start"]), any_load)}


def fail(event, error, message="why"):
    del event["got"]
    event.update(error=error, message=message)


def stall(record, seconds):
    record["running"].update(start=102.6 - seconds, end=102.7 - seconds)
    record["further"].update(start=102.7, got=record["running"]["got"])


def restart_for_long(record, reason="no worker is available"):
    stall(record, 5.1)
    record["running"]["got"] = status("running", loops={})
    record["further"]["got"] = status("running", loops={}, queue={"reason": reason})


def restart_after_a_standstill(record):
    stall(record, 5.1)
    record["further"]["got"] = status("running", loops={})


def resume_in_vain(record):
    record["failed"]["got"].update(state="cancelled", resumable=True)
    record["resume"] = {**record["doomed"], "op": "resume", "run": "2"}


def cancel_after_resuming(record):
    resume_in_vain(record)
    record["cancel"] = {**record["upload"], "op": "cancel", "run": "2", "got": record["failed"]["got"]}


def inner(record):
    return record["report"]["got"]["loops"]["inner"]


def one_more_iteration(*workers):
    for worker in workers:
        worker["iterations"] += 1


def mix_iterations(record):
    record["result"]["got"]["last"] = reference(JOB._replace(trips=110)).outputs["last"]


def wait_for_a_turn(record, wait=30.1, **waiting):
    stall(record, wait)
    record["running"]["got"] = record["further"]["got"] = status(loops={}, **waiting)


def lose_an_attempt_to_the_scheduler(record):
    record["fault"].update(scope="coordinator", start=104)
    record["ended"]["got"].update(attempts=2, failures=[{"attempt": 1, "at": 104.7, "cause": NOT_ADOPTED}])


def restart(record, saved, *starts, durable=True, shown_in="further"):
    record[shown_in]["got"]["checkpoints"] = [{**saved, "attempt": 1, "durable": durable, "at": 104.2}]
    for name in ("ended", "last", "report"):
        record[name]["got"].update(attempts=2, resumed_from=list(starts))


def count_too_few_after_a_restart(record):
    restart(record, point(2), point(2))
    for worker in inner(record)["workers"].values():
        worker["iterations"] -= 1


def peek(record, **seen):
    """At the first run's output file, just after each of the named events."""
    for name, got in seen.items():
        times = {"start": record[name]["end"], "end": record[name]["end"] + 0.1}
        record[f"peek after {name}"] = {"op": "peek", "run": "1", **times, "got": got}


def force_teams(record, size, *teams):
    record["layout"] = {"op": "layout", "start": 0, "end": 0, "team": size}
    record["report"]["got"]["teams"] = list(teams)


def drain(record, since, until):
    record["fault"].update(victim="a", drained=[since, until])
    record["further"]["got"]["computing"] = {"a/0": 1.0}


DOCTORINGS = {
    "partial output file": ("whole_or_absent", lambda r: peek(r, running="a part")),
    "output file goes": ("whole_or_absent", lambda r: peek(r, running=reference(JOB).outputs["x"], further=None)),
    "success without its file": ("whole_or_absent", lambda r: peek(r, ended=None)),
    "team across machines": ("true_teams", lambda r: force_teams(r, 2, ["a/0", "b/0"])),
    "team too large": ("true_teams", lambda r: force_teams(r, 2, ["a/0", "a/1", "a/2"])),
    "run on a drained machine": ("stays_drained", lambda r: drain(r, 104, 105)),
    "mixed result": ("exact", mix_iterations),
    "partial result": ("exact", lambda r: r["result"]["got"].pop("first")),
    "result of a failed run": ("exact", lambda r: r["result"].update(run="2")),
    "value logged twice": ("logged_once", lambda r: r["logs"]["got"]["level"].append(r["logs"]["got"]["level"][-1])),
    "logged value lost": ("logged_once", lambda r: r["logs"]["got"]["level"].pop()),
    "failed run's log cut short": ("logged_once", lambda r: r["last words"]["got"]["corner"].pop()),
    "saved value skipped": ("saved_once", lambda r: r["saved again"].update(got=reference(STAGED).saved[1:])),
    "saved value lost": ("keeps_progress", lambda r: r["saved again"]["got"].pop()),
    "checkpoint lost": ("keeps_progress", lambda r: restart(r, point(2))),
    "quick checkpoint lost": ("keeps_progress", lambda r: restart(r, point(2), durable=False)),
    "checkpoint that no poll saw lost": ("keeps_progress", lambda r: restart(r, point(2), shown_in="ended")),
    "state of another iteration": ("true_state", lambda r: r["state"]["got"].update(iteration=3)),
    "unequal digests": ("agreement", lambda r: inner(r)["workers"]["w1"].update(digest="cd")),
    "one worker too far": ("agreement", lambda r: one_more_iteration(inner(r)["workers"]["w1"])),
    "all workers too far": ("agreement", lambda r: one_more_iteration(*inner(r)["workers"].values())),
    "skipped iterations uncounted": ("agreement", count_too_few_after_a_restart),
    "loop unreported": ("agreement", lambda r: r["report"]["got"]["loops"].clear()),
    "window exceeded": ("window", lambda r: inner(r).update(max_in_flight=5)),
    "shrunken window exceeded": ("window", lambda r: inner(r).update(window=2)),
    "too many workers": ("width", lambda r: r["submit"].update(options={"workers": 1})),
    "key used for other contents": ("one_run_per_key", lambda r: r["doomed"].update(key="a")),
    "retry makes a run": ("one_run_per_key", lambda r: r["retry"].update(got="3")),
    "run id given twice": ("one_run_per_key", lambda r: r["retry"].update(key="c")),
    "run of no one": ("one_run_per_key", lambda r: r["list"]["got"].append({"id": "3", "user": "ann"})),
    "run lost": ("durable", lambda r: fail(r["last"], "NotFound")),
    "run unlisted": ("durable", lambda r: r["list"]["got"].pop()),
    "result lost": ("durable", lambda r: fail(r["result"], "Unavailable")),
    "upload changed": ("durable", lambda r: r["download"].update(got="other")),
    "deletion undone": ("stays_deleted", lambda r: r["pry"].update(op="delete", run="1", error=None, got=None)),
    "deletion not found": ("explicit_errors", lambda r: r["pry"].update(op="delete", run="1")),
    "not found, and not deleted": ("explicit_errors", lambda r: fail(r["ended"], "NotFound")),
    "success undone": ("no_going_back", lambda r: r["last"].update(got=status("running", loops={}))),
    "attempts rolled back": ("no_going_back", lambda r: r["running"]["got"].update(attempts=2)),
    "cancelled by no one": ("ends_rightly", lambda r: r["failed"]["got"].update(state="cancelled")),
    "failed by a fault": ("ends_rightly", lambda r: r["failed"]["got"].update(error="a worker died")),
    "another error": ("ends_rightly", lambda r: r["failed"]["got"].update(error=reference(DOOMED).error + "!")),
    "doomed run succeeds": ("ends_rightly", lambda r: r["failed"]["got"].update(state="succeeded")),
    "cancelled for good": ("resumes", lambda r: r["failed"]["got"].update(state="cancelled")),
    "resume does nothing": ("resumes", resume_in_vain),
    "cancelled late": ("never_late", cancel_after_resuming),
    "slow call": ("no_hang", lambda r: r["last"].update(end=r["last"]["start"] + 31)),
    "endless run": ("no_hang", lambda r: r["failed"]["got"].update(state="queued")),
    "stall": ("no_hang", lambda r: stall(r, 5.1)),
    "slow restart": ("no_hang", restart_for_long),
    "slow to notice and restart": ("no_hang", restart_after_a_standstill),
    "restart waits for a slot": ("no_hang", lambda r: restart_for_long(r, "it needs a free slot on 2 workers")),
    "long in the queue": ("gets_its_turn", lambda r: wait_for_a_turn(r, state="queued")),
    "long aside": ("gets_its_turn", lambda r: wait_for_a_turn(r, state="running", moves=[SET_ASIDE])),
    "attempt not adopted": ("outlives_scheduler", lose_an_attempt_to_the_scheduler),
    "unavailable with a majority": ("explicit_errors", lambda r: fail(r["retry"], "Unavailable")),
    "retry refused": ("explicit_errors", lambda r: fail(r["retry"], "Refused", "the key belongs to run 1")),
    "refusal without a reason": ("explicit_errors", lambda r: r["conflict"].update(message="")),
    "client crashes": ("explicit_errors", lambda r: fail(r["retry"], "KeyError")),
    "stranger answered": ("isolated", lambda r: r["pry"].update(error=None, got="status")),
    "stranger's run listed": ("isolated", lambda r: r["list"].update(user="bob")),
    "never whole again": ("heals", lambda r: r["fault"].update(problems=["a worker is missing"])),
}


def test_a_true_record_passes():
    assert broken_checks(true_record()) == set()


def test_a_true_record_with_files_teams_and_a_drain_passes():
    record, x = true_record(), reference(JOB).outputs["x"]
    peek(record, running=None, further=x, ended=x)
    force_teams(record, 2, ["a/0", "a/1"], ["b/0"])
    drain(record, 104.1, 105)
    assert broken_checks(record) == set()


@pytest.mark.parametrize("name", DOCTORINGS)
def test_a_doctored_record_fails(name):
    check, doctor = DOCTORINGS[name]
    doctor(record := true_record())
    assert check in broken_checks(record)


@pytest.mark.parametrize("name", DOCTORINGS)
def test_busy_cores_excuse_only_what_a_pause_would(name):
    check, doctor = DOCTORINGS[name]
    doctor(record := true_record())
    is_about_time = check in ("no_hang", "gets_its_turn", "outlives_scheduler") and name != "endless run"
    is_excused = is_about_time or name in ("quick checkpoint lost", "unavailable with a majority")
    assert (check not in broken_checks(record, any_load=True)) == is_excused


@pytest.mark.parametrize("state, executed, limit", [("queued", 20, 30), ("running", 20, 50), ("running", 500, 90)])
def test_only_a_run_that_was_set_aside_yields(state, executed, limit):
    for wait in limit - 0.1, limit + 0.1:
        wait_for_a_turn(record := true_record(), wait, state=state, moves=[SET_ASIDE], seconds={"execute": executed})
        assert ("gets_its_turn" in broken_checks(record)) == (wait > limit)


@pytest.mark.parametrize(
    "start, passes",
    [((2, 5), True), ((2, 6), True), ((3,), True), ((2, 4), False), ((2,), False), ((3, 5), False), ((2, 5, 1), False)],
)
def test_a_restart_skips_all_that_was_saved(start, passes):
    restart(record := true_record(), point(2, 5), point(*start))
    assert broken_checks(record) == (set() if passes else {"keeps_progress"})


@pytest.mark.parametrize(
    "saved, start, passes",
    [
        (("row2", 7), ("row0 to row3", 1), True),
        (("row4", 7), ("row0 to row3", 1), False),
        (("row2", 7), ("row0 to row3", 0), False),
        (("row0 to row3", 1), ("row0 to row7", 1), True),
        (("row0 to row7", 1), ("row0 to row3", 1), False),
        (("row0 to row3", 1), ("row3", 9), False),
    ],
)
def test_a_group_skips_its_loops(saved, start, passes):
    restart(record := true_record(), *({"loop": loop, "iteration": i, "path": []} for loop, i in (saved, start)))
    assert broken_checks(record) == (set() if passes else {"keeps_progress"})


@pytest.mark.parametrize("scopes, passes", [(["worker"], False), (["worker", "worker"], True), (["majority"], True)])
def test_one_machines_fault_costs_no_quick_checkpoint(scopes, passes):
    restart(record := true_record(), point(2), durable=False)
    for number, scope in enumerate(scopes):
        record[f"fault {number}"] = {**record["fault"], "scope": scope, "start": 104.6, "end": 104.9}
    assert broken_checks(record) == (set() if passes else {"keeps_progress"})


@pytest.mark.parametrize("seconds, passes", [(39.9, True), (40.1, False)])
def test_a_schedulers_fault_adds_only_its_timeout_to_a_wait(seconds, passes):
    stall(record := true_record(), seconds)
    record["running"]["got"] = record["further"]["got"] = status("queued", loops={})
    record["fault"].update(scope="coordinator", start=record["running"]["end"] + 20)
    assert broken_checks(record) == (set() if passes else {"gets_its_turn"})


@pytest.mark.parametrize("moved_at, passes", [([100, 101], True), ([100], False), ([60, 70], False)])
def test_only_moves_around_a_schedulers_fault_excuse_two_lost_attempts(moved_at, passes):
    lose_an_attempt_to_the_scheduler(record := true_record())
    record["also running"] = {**record["running"], "run": "2"}
    record["failed"]["got"]["failures"] = record["ended"]["got"]["failures"]
    record["stopped"]["got"]["moves"] = [{**SET_ASIDE, "attempt": i, "at": at} for i, at in enumerate(moved_at)]
    assert ("outlives_scheduler" not in broken_checks(record)) == passes


def test_an_attempt_may_end_while_the_store_is_down():
    lose_an_attempt_to_the_scheduler(record := true_record())
    record["fault"]["stops_store"] = True
    assert "outlives_scheduler" not in broken_checks(record)


@pytest.mark.parametrize("stopped_in, passes", [(1, True), (0, False)])
def test_a_cancel_excuses_no_attempt_after_the_resume(stopped_in, passes):
    lose_an_attempt_to_the_scheduler(record := true_record())
    record["cancel"] = {**record["retry"], "op": "cancel", "run": "1"}
    record["cancel"]["got"] = status("cancelled", stopped_in, resumable=True)
    assert ("outlives_scheduler" not in broken_checks(record)) == passes


def test_every_check_has_a_doctoring():
    assert {check for check, _ in DOCTORINGS.values()} == {check.__name__ for check in CHECKS}


@pytest.mark.parametrize(
    "scope, seconds, passes",
    [("worker", 4.9, True), ("coordinator", 9.9, True), ("coordinator", 10.1, False), ("majority", 40, True)],
)
def test_a_stall_may_last_for_the_timeout_of_its_fault(scope, seconds, passes):
    stall(record := true_record(), seconds)
    record["fault"].update(scope=scope, start=record["running"]["end"])
    assert broken_checks(record) == (set() if passes else {"no_hang"})


def test_a_coordinators_fault_long_before_a_stall_gives_it_no_more_time():
    stall(record := true_record(), 5.1)
    record["fault"].update(scope="coordinator", start=50)
    assert broken_checks(record) == {"no_hang"}


@pytest.mark.parametrize(
    "faults, seconds, passes",
    [
        ([("worker", 4)], 8.9, True),
        ([("worker", 4)], 9.1, False),
        ([("worker", 5.1)], 6, False),
        ([("coordinator", 5.1)], 6, False),
        ([("coordinator", 4)], 13.9, True),
        ([("coordinator", 4)], 14.1, False),
        ([("worker", 4), ("worker", 8)], 12.9, True),
        ([("worker", 4), ("worker", 9.1)], 12.9, False),
        ([("majority", 5.1)], 6, False),
    ],
)
def test_a_fault_starts_the_timeout_again_unless_that_has_run_out(faults, seconds, passes):
    stall(record := true_record(), seconds)
    for scope, after in faults:
        struck = record["running"]["end"] + after
        record[f"fault at {after}"] = {**record["fault"], "scope": scope, "start": struck, "end": struck + 1}
        record["ended"]["got"].setdefault("failures", []).append({"attempt": 0, "at": struck + 0.5})
    assert broken_checks(record) == (set() if passes else {"no_hang"})


@pytest.mark.parametrize("scope", ["worker", "coordinator"])
def test_a_fault_that_leaves_the_run_and_its_scheduler_alone_gives_it_no_more_time(scope):
    stall(record := true_record(), 8.9)
    record["fault"].update(scope=scope, start=98, end=99, hit_scheduler=False)
    assert broken_checks(record) == {"no_hang"}


def test_an_outage_excuses_no_stall_long_after_its_end():
    stall(record := true_record(), 40)
    record["fault"].update(scope="majority", start=50, end=92)
    assert broken_checks(record) == {"no_hang"}


@pytest.mark.parametrize(
    "scope, seconds, passes",
    [("coordinator", 14.9, True), ("coordinator", 15.1, False), ("majority", 29.9, True), ("majority", 30.1, False)],
)
def test_a_call_may_take_long_only_without_a_majority(scope, seconds, passes):
    record = true_record()
    record["last"].update(end=record["last"]["start"] + seconds)
    record["fault"].update(scope=scope, start=50)
    assert broken_checks(record) == (set() if passes else {"no_hang"})
