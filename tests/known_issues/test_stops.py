"""Stopping a cluster's machines, with the workers last."""

import pytest
from issue_support import heavy_issue, iteration, reach
from launch_support import machines, start
from test_launch_stops import await_ends, churn, login, tell_to_stop
from test_machines import health

import loomsplit as ls


@heavy_issue(240)
@pytest.mark.parametrize("first", ["coordinators", "storage", "voter"])
def test_work_is_lost_unless_the_workers_stop_first(tmp_path, first):
    """One coordinator has crashed, so the first role to go takes the majority or the store with it."""
    with machines(tmp_path, 3, workers=2, storage=2, voter=1) as everyone:
        start(*everyone)
        for machine in everyone[:3]:
            reach(lambda: (told := health(machine)).get("workers") == 4 and not told.get("warnings"))
        crashing, *others = sorted(everyone[:3], key=lambda machine: machine.health()["elected"])
        job = login(tmp_path, others).submit(ls.trace(churn, seed=0.1), {"seed": 0.1}, checkpoint_every=1000)
        reached = reach(lambda: iteration(job, "churn"))
        crashing.kill()
        roles = {"coordinators": others, "workers": everyone[3:5], "storage": everyone[5:7], "voter": everyone[7:]}
        for group in roles.pop(first), roles.pop("workers"), *roles.values():
            tell_to_stop(*group)
            await_ends(*group)
        start(*everyone[:3], *everyone[5:])
        reach(lambda: health(others[0]))
        assert job.state("churn").iteration >= reached
