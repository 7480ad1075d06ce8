"""Tokens and the walls between users, on a cluster that `loomsplit init` has set up with TLS."""

import contextlib
import hashlib
import json
import socket

import pytest

import loomsplit as ls


def test_a_token_and_the_clusters_authority_are_needed(secure, cli):
    cases = [({"token": ""}, "needs a token"), ({"token": "guess"}, "wrong"), ({"ca": ""}, "LOOMSPLIT_CA")]
    for change, cause in cases:
        with pytest.raises(ls.Denied, match=cause):
            ls.connect(**{**secure.admin, **change}, user="admin").workers()
        assert cause in cli("workers", code=6, **{**secure.admin, **change}).stderr


def test_a_strangers_upload_is_turned_away_with_the_reason(secure):
    session = ls.connect(**{**secure.admin, "token": "guess"})._session
    with pytest.raises(ls.Denied):
        session.call("POST", "/v1/chunks", "x" * (4 << 20))


def test_a_token_is_never_sent_in_clear_beyond_loopback(cli):
    # The list starts with a port of this test's own, and is refused as a whole before any connection.
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
        url = f"http://127.0.0.1:{port},http://cluster.invalid:{port}"
        with pytest.raises(ls.Invalid, match="https"):
            ls.connect(url, token="secret")
        assert "https" in cli("workers", url=url, token="secret", code=2).stderr


def test_a_users_life(secure, add_user, cli, job):
    first = add_user("grace", "--max-queued", "7")
    job.check(ls.connect(**first).submit(job.graph, job.inputs).result())
    assert json.loads(cli("user", "limits", "grace", "--json", **first).stdout)["max_queued"] == 7
    assert {"name": "grace", "admin": False} in json.loads(cli("user", "list", "--json", **secure.admin).stdout)
    has_token = []
    for path in filter(lambda path: path.is_file(), secure.data.rglob("*")):
        with contextlib.suppress(FileNotFoundError):  # A running cluster's temporary files come and go.
            has_token.append(first["token"].encode() in path.read_bytes())
    assert has_token and not any(has_token)

    assert "already" in cli("user", "add", "grace", code=4, **secure.admin).stderr
    second = add_user("grace", "--replace")
    cli("list", code=6, **first)
    assert len(ls.connect(**second).runs()) == 1
    cli("user", "remove", "grace", **secure.admin)
    cli("list", code=6, **second)
    cli("user", "remove", "grace", code=7, **secure.admin)
    assert "still has runs" in cli("user", "add", "grace", code=4, **secure.admin).stderr
    assert len(ls.connect(**add_user("grace", "--replace")).runs()) == 1


@pytest.mark.parametrize("revoke", ["remove_user", "add_user"])
def test_a_token_just_used_is_refused_once_its_revocation_is_answered(secure, add_user, revoke):
    admin, user = ls.connect(**secure.admin), ls.connect(**add_user(revoke))
    user.runs()
    admin.remove_user(revoke) if revoke == "remove_user" else admin.add_user(revoke, replace=True)
    with pytest.raises(ls.Denied):
        user.runs()


@pytest.mark.parametrize("left", ["run", "upload"])
def test_a_newcomer_gets_nothing_that_a_removed_user_left(secure, job, left):
    admin, name = ls.connect(**secure.admin), f"left-{left}"
    user = ls.connect(**{**secure.admin, "token": admin.add_user(name)})
    user.upload(job.x) if left == "upload" else user.submit(job.graph, job.inputs).wait()
    admin.remove_user(name)
    with pytest.raises(ls.Refused, match="still has runs or uploads"):
        admin.add_user(name)

    heir = ls.connect(**{**secure.admin, "token": admin.add_user(name, replace=True)})
    (found,) = heir.uploads() + [heir.run(run["id"]) for run in heir.runs()]
    found.delete()
    admin.remove_user(name)
    newcomer = ls.connect(**{**secure.admin, "token": admin.add_user(name)})
    assert newcomer.runs() == newcomer.uploads() == []


@pytest.mark.parametrize("replace", [False, True])
def test_a_newcomer_gets_no_deleted_data_of_a_removed_user(secure, job, replace):
    admin, name = ls.connect(**secure.admin), f"deleted-{replace}"
    user = ls.connect(**{**secure.admin, "token": admin.add_user(name)})
    user.upload(job.x).delete()
    run = user.submit(job.graph, job.inputs)
    run.result()
    run.delete()
    admin.remove_user(name)

    session = ls.connect(**{**secure.admin, "token": admin.add_user(name, replace=replace)})._session
    with pytest.raises(ls.NotFound):
        session.read(f"/v1/runs/{run.id}/outputs/data")
    with pytest.raises(ls.Invalid, match="must be uploaded first"):
        session.call("POST", "/v1/arrays", claim_of(job.x))


def test_a_new_token_keeps_the_users_chunks(secure, job):
    admin = ls.connect(**secure.admin)
    ls.connect(**{**secure.admin, "token": admin.add_user("same")}).upload(job.x).delete()
    user = ls.connect(**{**secure.admin, "token": admin.add_user("same", replace=True)})
    assert user.uploaded(user._session.call("POST", "/v1/arrays", claim_of(job.x))["id"]).shape == (100,)


def test_a_newcomer_gets_no_limits_or_labels_of_a_removed_user(secure, job):
    admin = ls.connect(**secure.admin)
    defaults = admin.limits("favoured")
    admin.set_limits("favoured", share=9)
    user = ls.connect(**{**secure.admin, "token": admin.add_user("favoured")})
    assert user.limits("favoured")["share"] == 9  # They were set ahead for this user.
    user.upload(job.x, name="secret", keep_for=1e-6)
    admin.remove_user("favoured")

    newcomer = ls.connect(**{**secure.admin, "token": admin.add_user("favoured")})
    assert newcomer.limits("favoured") == defaults
    assert newcomer.upload(job.x).name == ""
    admin.set_limits("favoured", share=9)
    admin.remove_user("favoured")
    admin.add_user("favoured", replace=True)
    assert admin.limits("favoured")["share"] == defaults["share"]


def claim_of(x):
    chunk = {"sha256": hashlib.sha256(x.tobytes()).hexdigest(), "bytes": x.nbytes}
    return {"dtype": "float64", "shape": [x.size], "chunks": [chunk]}


def test_only_admins_manage_the_cluster(add_user, cli):
    user = add_user("plain")
    for command in ("user add x", "user list", "user remove admin", "user limits plain --share 9", "drain any"):
        assert "admin" in cli(*command.split(), code=6, **user).stderr
    cli("user", "list", **add_user("deputy", "--admin"))


def test_anothers_run_looks_like_none_at_all(secure, add_user, job, tmp_path):
    owner, other = ls.connect(**add_user("owner")), ls.connect(**add_user("other"), user="owner")
    run = owner.submit(job.graph, job.inputs, key="mine", timeline=True)
    job.check(run.result())

    def answers(run_id):
        requests = [("GET", end) for end in ("", "/report", "/outputs", "/outputs/data", "/logs", "/timeline")]
        requests += [("GET", "/profile"), ("GET", "/files")]
        for method, end in [*requests, ("POST", "/cancel"), ("POST", "/resume")]:
            with pytest.raises(ls.NotFound) as failure:
                other._session.call(method, f"/v1/runs/{run_id}{end}")
            yield str(failure.value).replace(f"run {run_id} ", "run ID ")

    assert list(answers(run.id)) == list(answers("987654"))
    assert other.runs() == []
    borrowed = other.run(run.id)
    borrowed._known_outputs = run._known_outputs
    with pytest.raises(ls.NotFound):
        other.submit(job.graph, {**job.inputs, "x": borrowed.output("x")})
    assert other.submit(job.graph, job.inputs, key="mine").id != run.id
    assert ls.connect(**secure.admin).run(run.id).status()["user"] == "owner"


def test_knowing_a_hash_or_an_id_gives_nothing(add_user, job):
    keeper, curious = ls.connect(**add_user("keeper")), ls.connect(**add_user("curious"))
    handle = keeper.upload(job.x)
    with pytest.raises(ls.Invalid, match="must be uploaded first"):
        curious._session.call("POST", "/v1/arrays", claim_of(job.x))
    with pytest.raises(ls.NotFound):
        curious.uploaded(handle.id)
    with pytest.raises(ls.NotFound):
        curious.submit(job.graph, {**job.inputs, "x": handle})
    curious._session.call("DELETE", f"/v1/arrays/{handle.id}")
    assert curious.uploads() == []
    assert handle.read().tobytes() == job.x.tobytes()
