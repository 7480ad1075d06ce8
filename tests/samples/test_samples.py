"""What any release has stored opens whole. If this fails, migrate the data: never make a released sample again."""

import json
import re
import subprocess
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest
import sample_program as program
from launch_support import Machine, eventually, run_program
from sample_clusters import COORDINATORS, KINDS, VOTER, with_site_store

import loomsplit as ls
from bench.reference import digest

RELEASES = sorted(path.parent for path in Path(__file__).parent.glob("*/program.graph"))
SITES = sorted(path.parent for path in Path(__file__).parent.glob("*/site.json"))
PATIENCE = 200

pytestmark = pytest.mark.xdist_group("samples")  # Their clusters have the same addresses.


@pytest.fixture(scope="module", params=RELEASES, ids=lambda folder: folder.name)
def release(request):
    return request.param


@pytest.fixture(scope="module", params=KINDS)
def sample(request, release, tmp_path_factory):
    """A running copy of a stored cluster, with its admin, its user, and what `make_samples.py` noted."""
    kind, scratch = request.param, tmp_path_factory.mktemp("sample")
    subprocess.run(["tar", "-xf", release / f"{kind}.tar.xz", "--no-same-owner", "-C", scratch], check=True)
    contents = json.loads((release / f"{kind}.json").read_text())
    with KINDS[kind](scratch / kind) as login:
        with ls.connect(**login) as admin, ls.connect(**{**login, **contents["login"]}) as client:
            eventually(lambda: admin.health()["workers"] == 2)
            yield SimpleNamespace(admin=admin, client=client, **contents)
    for log in scratch.rglob("*.wal"):
        log.unlink()  # Each takes 64 MB.


def assert_whole(run, rounds):
    assert digest(run.result(timeout=PATIENCE)) == digest(program.answer(rounds))
    assert [int(value) for _, value, _ in run.logs()] == program.logged(rounds)


def test_this_release_and_all_earlier_ones_have_samples():
    changelog = (Path(__file__).parents[2] / "CHANGELOG.md").read_text()
    released = {ls.__version__, *re.findall(r"(?m)^## (\d+\.\d+\.\d+)", changelog)}
    assert len(released) >= 4 and released <= {folder.name for folder in RELEASES}


def test_the_graph_file_gives_the_saved_result(release, tmp_path):
    expected = digest(program.answer(program.SHORT_ROUNDS))
    assert digest(np.load(release / "result.npz")) == digest(ls.read_inputs(release / "result.npz")) == expected
    assert digest(ls.run_local(ls.load(release / "program.graph"), dict(np.load(release / "inputs.npz")))) == expected
    done = run_program("show", release / "program.graph")
    assert "'there must be a round'" in done.stdout and "sample_program.py:" in done.stdout


def test_a_finished_run_has_its_result_log_and_report(sample):
    run = sample.client.run(sample.finished)
    assert_whole(run, program.SHORT_ROUNDS)
    assert run.status()["attempts"] == 1
    trips = [each["iterations"] for each in run.report()["loops"]["round"]["workers"].values()]
    assert trips == [program.SHORT_ROUNDS] * 2


def test_saved_values_and_a_nested_result_are_kept(sample, release):
    if not hasattr(sample, "saving"):
        pytest.skip("this release had no ls.save")
    run, expected = sample.client.run(sample.saving), program.saved(program.SAVING_ROUNDS)
    saved = run.saved("u")
    assert saved.iterations == [{"time": i} for i in range(program.SAVING_ROUNDS)]
    assert np.array_equal(saved[::50], expected[:-1:50]) and np.array_equal(saved[-1], expected[-2])
    local = ls.run_local(ls.load(release / "saving.graph"), {**program.SAVING_INPUTS, "rounds": program.SAVING_ROUNDS})
    for last, rounds in (run.result()["last"], local["last"]):
        assert np.array_equal(last, expected[-1]) and rounds == program.SAVING_ROUNDS


def test_a_graph_file_of_version_3_and_its_result_keep_their_dtypes(sample, release):
    if not hasattr(sample, "storage"):
        pytest.skip("this release had only five dtypes")
    assert (release / "storage.graph").read_bytes()[8] == 3
    local = ls.run_local(ls.load(release / "storage.graph"), program.STORAGE_INPUTS)
    assert digest(sample.client.run(sample.storage).result()) == digest(local) == digest(program.stored())


def test_a_stored_graph_keeps_the_nest_of_its_state(sample, release):
    inputs = {**program.INPUTS, "rounds": 2**40}
    run = sample.client.submit(ls.load(release / "program.graph"), inputs, checkpoint_every=0.02)
    eventually(lambda: run.status()["checkpoints"])
    run.cancel()
    run.wait()
    value = run.state("round").value
    assert (type(value), len(value)) == ((tuple, 3) if release.name == "0.1.0" else (list, 2))  # It noted no nests.


def test_a_timeline_is_kept(sample, tmp_path):
    sample.client.run(sample.traced).save_timeline(tmp_path / "timeline.json")
    assert json.loads((tmp_path / "timeline.json").read_text())["traceEvents"]


def test_limits_uploads_and_keys_are_kept(sample, release):
    assert sample.admin.limits(program.USER)["share"] == program.SHARE
    upload = sample.client.uploaded(sample.upload)
    assert upload.name == "seeds" and np.array_equal(upload.read(), program.INPUTS["seeds"])

    graph = ls.load(release / "program.graph")
    inputs = {**program.INPUTS, "seeds": upload, "rounds": program.SHORT_ROUNDS}
    workers = None if release.name == "0.1.0" else 2
    assert sample.client.submit(graph, inputs, workers=workers, key="finished").id == sample.finished
    new = sample.client.submit(graph, {**inputs, "rounds": 2})
    assert int(new.id) > int(sample.cancelled)
    assert_whole(new, 2)


def began_again(run, release):
    """Since 0.4.0, another build goes on from checkpoints that mean the same to it, or else says why not."""
    is_older = tuple(map(int, release.name.split(".")[:2])) < (0, 4)
    return is_older or any("another build" in each["reason"] for each in run.status()["checkpoints_given_up"])


def test_a_cancelled_run_resumes_to_the_right_result(sample, release):
    run = sample.client.run(sample.cancelled)
    status = run.status()
    assert status["state"] == "cancelled" and status["resumable"] and status["checkpoints"]
    run.resume()
    assert_whole(run, program.LONG_ROUNDS)
    if sample.build == sample.admin.health()["build"] or not began_again(run, release):
        assert run.status()["resumed_from"]
    elif run.status()["attempts"] == status["attempts"] + 1:
        assert not run.status()["resumed_from"]


def test_unfinished_runs_end_with_one_builds_results_and_logs(release, tmp_path):
    subprocess.run(["tar", "-xf", release / "unfinished.tar.xz", "--no-same-owner", "-C", tmp_path], check=True)
    contents, graph = json.loads((release / "unfinished.json").read_text()), ls.load(release / "unfinished.graph")
    with KINDS["local"](tmp_path / "unfinished") as login, ls.connect(**login, user="ada") as client:
        runs = [client.run(name) for name in contents["rounds"]]
        for run, rounds in zip(runs, contents["rounds"].values()):
            log = []
            expected = ls.run_local(graph, {"rounds": rounds}, on_log=lambda _, value, __: log.append(value.tobytes()))
            assert digest(run.result(timeout=PATIENCE)) == digest(expected)
            assert [value.tobytes() for _, value, _ in run.logs()] == log
        assert runs[0].status()["attempts"] > 1
        if contents["build"] != client.health()["build"] and began_again(runs[0], release):
            with pytest.raises(ls.Invalid, match="read it again"):
                client._session.call("GET", f"/v1/runs/{runs[0].id}/logs", first=10)
    for log in tmp_path.rglob("*.wal"):
        log.unlink()


@pytest.mark.parametrize("folder", SITES, ids=lambda folder: folder.name)
def test_a_fourth_voter_the_sites_store_and_users_folders_are_kept(folder, tmp_path):
    subprocess.run(["tar", "-xf", folder / "site.tar.xz", "--no-same-owner", "-C", tmp_path], check=True)
    contents, root = json.loads((folder / "site.json").read_text()), tmp_path / "site"
    assert max(path.stat().st_size for path in root.glob("machines/*/data/store/chunks/*/*")) < program.LARGE.nbytes
    with with_site_store(root) as login, ls.connect(**{**login, **contents["login"]}) as client:
        eventually(lambda: Machine(root, COORDINATORS[0]).health()["workers"] == 2)
        run = client.run(contents["run"])
        assert np.array_equal(client.uploaded(contents["upload"]).read(), program.LARGE)
        assert np.array_equal(run.output("kept").read(), 2 * program.LARGE + 1)
        assert np.array_equal(run.saved("twice")[0], 2 * program.LARGE)
        assert run.result()["filed"].location == f"{contents['files']}/filed.npy"
        assert client.folders(program.USER)["write"] == [contents["files"]]
        assert Machine(root, VOTER).has("stores/roster")
    for log in tmp_path.rglob("*.wal"):
        log.unlink()
