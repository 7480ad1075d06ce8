"""A change takes effect at most once, and never after a later one of its client, however late its tries arrive."""

import contextlib
import os
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import requests
from launch_support import eventually
from relay import Relay

import loomsplit as ls


@pytest.fixture
def relay(secure):
    with Relay(secure.admin["url"], secure.admin["ca"]) as relay:
        yield relay


@pytest.fixture
def admin(secure, relay):
    return ls.connect(relay.url, secure.admin["token"])


@pytest.fixture
def direct(secure):
    return ls.connect(**secure.admin)


@contextlib.contextmanager
def giving_up_after_one_try(client):
    client._session.core.give_up_after(0)
    with pytest.raises(ls.Unavailable):
        yield
    client._session.core.give_up_after(25)


def recording(relay):
    tries = []

    def forward(request, forward=relay.forward):
        tries.append(request)
        return forward(request)

    relay.forward = forward
    return tries


def upload_and_delete(client, job, name):
    upload = client.upload(job.x)
    return upload.delete, lambda: client.upload(job.x), lambda: upload.id in [each.id for each in client.uploads()]


def delete_and_upload(client, job, name):
    upload = client.upload(job.x)
    return (
        lambda: client.upload(job.x),
        upload.delete,
        lambda: upload.id not in [each.id for each in client.uploads()],
    )


def submit_and_delete(client, job, name):
    before = client.runs()

    def delete_all():
        run = client.submit(job.graph, job.inputs, key=name)
        run.wait()
        list(run.logs(follow=True))
        run.delete()

    return lambda: client.submit(job.graph, job.inputs, key=name), delete_all, lambda: client.runs() == before


def cancel_and_resume(client, job, name):
    run = client.submit(job.graph, job.endless)
    return run.cancel, run.resume, lambda: run.status()["state"] != "cancelled" and run.cancel()


def resume_and_cancel(client, job, name):
    run = client.submit(job.graph, job.endless)
    run.cancel()
    return run.resume, run.cancel, lambda: run.status()["state"] == "cancelled"


def two_tokens(client, job, name):
    tokens = []

    def replace():
        tokens.append(client.add_user(name, replace=True))

    return replace, replace, lambda: ls.connect(client.url, tokens[-1]).runs() == []


def remove_and_add(client, job, name):
    client.add_user(name)
    tokens = []
    return (
        lambda: client.remove_user(name),
        lambda: tokens.append(client.add_user(name, replace=True)),
        lambda: ls.connect(client.url, tokens[0]).runs() == [],
    )


def two_limits(client, job, name):
    return (
        lambda: client.set_limits(name, max_queued=1),
        lambda: client.set_limits(name, max_queued=2),
        lambda: client.limits(name)["max_queued"] == 2,
    )


def drain_and_undrain(client, job, name):
    worker = eventually(client.workers)[0]["id"]
    return (
        lambda: client.drain(worker),
        lambda: client.drain(worker, False),
        lambda: {each["id"]: each["state"] for each in client.workers()}[worker] in ("idle", "busy"),
    )


PAIRS = [upload_and_delete, delete_and_upload, submit_and_delete, cancel_and_resume, resume_and_cancel, two_tokens]
PAIRS += [remove_and_add, two_limits, drain_and_undrain]


@pytest.mark.parametrize("gives_up", [False, True], ids=["repeats", "gives_up"])
@pytest.mark.parametrize("pair", PAIRS)
def test_a_late_try_undoes_no_later_call(admin, relay, job, pair, gives_up):
    first, second, second_holds = pair(admin, job, f"{pair.__name__}-{gives_up}")
    relay.hold_next()
    if gives_up:
        with giving_up_after_one_try(admin):
            first()
    else:
        first()
    second()
    assert relay.release() in ([200], [409], [412])
    assert second_holds()


def test_a_copy_of_the_try_that_lacked_chunks_is_no_second_submission(admin, relay, job):
    x = np.random.default_rng().random(10_000)
    admin.submit(job.graph, job.inputs).wait()
    before, tries = len(admin.runs(limit=None)), recording(relay)
    run = admin.submit(ls.trace(lambda x: {"y": x.sum()}, x=x), {"x": x})
    assert 409 in relay.statuses[-len(tries) :]
    assert run.id.encode() in relay.forward(tries[0])[2]
    assert len(admin.runs(limit=None)) == before + 1


def test_a_copy_of_a_refused_submission_is_refused_though_the_cause_has_passed(admin, relay, job):
    upload = admin.upload(job.x)
    upload.delete()
    tries = recording(relay)
    with pytest.raises(ls.NotFound):
        admin.submit(job.graph, {**job.inputs, "x": upload})
    refused = tries[-1]
    run = admin.submit(job.graph, {**job.inputs, "x": admin.upload(job.x)})
    assert relay.forward(refused)[0] == 404
    assert admin.runs()[0]["id"] == run.id


def test_a_copy_of_an_accepted_submission_gets_its_answer_though_its_upload_is_gone(admin, relay, job):
    upload, tries = admin.upload(job.x), recording(relay)
    run = admin.submit(job.graph, {**job.inputs, "x": upload})
    accepted = tries[-1]
    upload.delete()
    status, _, body = relay.forward(accepted)
    assert status == 200 and run.id.encode() in body


def test_a_submission_whose_chunks_were_refused_is_void_after_the_next_change(admin, relay, job):
    x = np.random.default_rng().random(10_000)
    graph, forward = ls.trace(lambda x: {"y": x.sum()}, x=x), relay.forward
    admin.submit(job.graph, job.inputs).wait()
    refusal = b'{"error": {"kind": "refused", "message": "the store is full"}}'
    full = 429, [("Content-Length", str(len(refusal)))], refusal
    relay.forward = lambda request: full if request[1].startswith("/v1/chunks") else forward(request)
    tries = recording(relay)
    with pytest.raises(ls.Refused):
        admin.submit(graph, {"x": x})
    relay.forward = forward
    admin.submit(graph, {"x": x})
    assert relay.forward(tries[0])[0] == 412


def test_a_change_that_was_given_up_does_not_land_after_a_read(admin, relay, job):
    admin.submit(job.graph, job.inputs).wait()
    relay.hold_next()
    with giving_up_after_one_try(admin):
        admin.submit(job.graph, job.inputs)
    newest = admin.runs()[0]["id"]
    assert relay.release() == [412]
    assert admin.runs()[0]["id"] == newest


def test_an_admin_who_replaces_their_own_token_gets_it_though_the_answer_is_lost(relay, direct, cli):
    first = direct.add_user("own", admin=True)
    relay.lose_next_answer()
    second = ls.connect(relay.url, first).add_user("own", admin=True, replace=True)
    relay.lose_next_answer()
    third = cli("user", "add", "own", "--admin", "--replace", url=relay.url, token=second).stdout.strip()
    assert ls.connect(relay.url, third).limits("own")
    with pytest.raises(ls.Denied):
        ls.connect(relay.url, second).add_user("own", admin=True, replace=True)


def test_a_late_try_of_a_killed_command_undoes_no_later_command(secure, relay, direct, program, cli):
    login = {"url": relay.url, "token": secure.admin["token"]}
    environment = {**os.environ, "LOOMSPLIT_URL": relay.url, "LOOMSPLIT_TOKEN": login["token"]}
    started = threading.Event()
    relay.hold_next(then=lambda: (started.wait(), command.kill(), command.wait()))
    command = subprocess.Popen([program, "user", "limits", "killed", "--max-queued", "1"], env=environment)
    started.set()
    assert command.wait() < 0
    cli("user", "limits", "killed", "--max-queued", "2", **login)
    assert relay.release() == [412]
    assert direct.limits("killed")["max_queued"] == 2


def test_a_command_whose_answer_is_lost_acts_once(secure, relay, direct, cli):
    relay.lose_next_answer(then=lambda: direct.set_limits("once", max_queued=2))
    done = cli("user", "limits", "once", "--max-queued", "1", "--json", url=relay.url, token=secure.admin["token"])
    assert '"max_queued":1' in done.stdout
    assert direct.limits("once")["max_queued"] == 2


def test_a_repeat_gets_the_first_answer_though_all_that_it_named_is_gone(admin, relay, direct, job):
    direct.submit(job.graph, job.inputs).wait()
    upload, made = admin.upload(job.x), []

    def delete_both():
        made.append(direct.run(direct.runs()[0]["id"]))
        made[0].wait()
        made[0].delete()
        direct.uploaded(upload.id).delete()

    relay.lose_next_answer(then=delete_both)
    assert admin.submit(job.graph, {**job.inputs, "x": upload}).id == made[0].id
    assert made[0].id not in [run["id"] for run in direct.runs()]


def test_a_token_whose_answer_is_lost_is_not_put_back(admin, relay, direct):
    newer = []
    relay.lose_next_answer(then=lambda: newer.append(direct.add_user("raced", replace=True)))
    older = admin.add_user("raced")
    assert ls.connect(admin.url, newer[0]).runs() == []
    with pytest.raises(ls.Denied):
        ls.connect(admin.url, older).runs()


def test_a_removed_users_late_try_gives_a_newcomer_nothing(admin, relay, direct, job):
    user = ls.connect(admin.url, direct.add_user("leaver"))
    relay.hold_next()
    with giving_up_after_one_try(user):
        user.upload(job.x)
    direct.remove_user("leaver")
    newcomer = ls.connect(admin.url, direct.add_user("leaver"))
    assert relay.release() == [401]
    assert newcomer.uploads() == []


def test_a_client_with_a_lease_needs_no_further_request(secure, admin, relay, job):
    admin.submit(job.graph, job.inputs)
    admin.submit(job.graph, job.inputs)
    assert relay.statuses[-2:] == [200, 200] and relay.statuses.count(412) <= 1
    relay.statuses.clear()
    ls.connect(admin.url, secure.admin["token"]).upload(job.x)
    assert relay.statuses == [409, 200, 200]  # The first lease comes with the list of missing chunks.


def test_many_new_clients_of_one_user_all_get_through(secure, direct):
    def upload(number):
        return ls.connect(**secure.admin).upload(np.full(3, number)).id

    with ThreadPoolExecutor(16) as pool:
        ids = set(pool.map(upload, range(48)))
    assert len(ids) == 48 and ids <= {each.id for each in direct.uploads()}


def test_a_plain_caller_can_name_its_request(cluster):
    def put(runs, **headers):
        headers = {f"Loomsplit-{name}": value for name, value in headers.items()}
        return requests.put(f"{cluster.url}/v1/users/plain/limits", json={"max_queued": runs}, headers=headers)

    refusal = put(1, Request="a")
    assert (refusal.status_code, refusal.json()["error"]["kind"]) == (412, "stale_lease")
    lease = refusal.headers["Loomsplit-Lease"]
    assert put(1, Request="a", Lease=lease).json()["max_queued"] == 1
    assert put(2, Request="a", Lease=lease).json()["max_queued"] == 2  # Other contents make it another request.
    assert put(3).json()["max_queued"] == 3
    assert put(1, Request="a", Lease=lease).json()["max_queued"] == 1
    assert put(4, Request="b", Lease=lease).status_code == 412
    for wrong in ({"Lease": lease}, {"Request": "c", "Lease": "1.2"}, {"Request": "c" * 257}):
        assert put(5, **wrong).status_code == 400
    assert cluster.limits("plain")["max_queued"] == 3


def test_a_sweep_that_is_overtaken_whenever_it_is_sent_gets_through(secure, relay, admin):
    """Its body takes so long that a new process of the same user always comes first."""
    x, sizes = np.ones(1000), []
    graph = ls.trace(lambda x: {"y": x.sum()}, x=x)
    admin.submit(graph, {"x": x})

    def forward(request, forward=relay.forward):
        sizes.append(len(request[2]))
        if sizes[-1] > 100_000:
            ls.connect(**secure.admin).submit(graph, {"x": x})
        return forward(request)

    relay.forward = forward
    runs = admin.sweep(graph, [{"x": x + n} for n in range(20)])
    assert sum(size > 100_000 for size in sizes) == 1
    assert runs[-1].result()["y"] == 20_000
