"""A lost upload or run stops collection, and health says so until it is deleted."""

from pathlib import Path

import numpy as np
from launch_support import eventually

import loomsplit as ls


def test_health_names_the_upload_only_to_an_admin_until_it_is_deleted(tmp_path):
    with ls.LocalCluster(workers=1, dir=tmp_path / "cluster") as cluster:
        upload = ls.connect(cluster.url, user="ada").upload(np.arange(7, dtype=np.int16)).id
        (chunk_list,) = [path for path in Path(cluster.dir).glob("*/store/chunks/*/*") if b"int16" in path.read_bytes()]
    chunk_list.unlink()
    with ls.LocalCluster(workers=1, dir=tmp_path / "cluster") as cluster:
        def warnings(user):
            return [each for each in ls.connect(cluster.url, user=user).health()["warnings"] if "collected" in each]

        (warning,) = eventually(lambda: warnings("admin"))
        assert f"ada/{upload} is of an upload that is lost; its owner must delete it" in warning
        assert "ada" not in warnings("bob")[0] and upload not in warnings("bob")[0]
        ls.connect(cluster.url, user="ada").uploads()[0].delete()
        eventually(lambda: not warnings("admin"))


def test_the_command_line_deletes_what_is_lost_and_tells_of_a_mistyped_id(tmp_path, cli, job):
    with ls.LocalCluster(workers=1, dir=tmp_path / "cluster") as cluster:
        upload = cluster.upload(np.arange(7, dtype=np.int16)).id
        runs = [cluster.submit(job.graph, job.inputs) for _ in range(3)]
        for run in runs:
            run.wait()
    for path in tmp_path.glob("cluster/*/store/chunks/*/*"):
        path.unlink()
    with ls.LocalCluster(workers=1, dir=tmp_path / "cluster") as cluster:
        first, middle, last = (run.id for run in runs)
        assert "no storage node has" in cli("report", middle, url=cluster.url, code=7).stderr
        assert "succeeded" in cli("cancel", middle, url=cluster.url).stdout
        for words in ("delete", middle), ("uploads", "--delete", upload):
            cli(*words, url=cluster.url)
            assert "there is no" in cli(*words, url=cluster.url, code=7).stderr
        assert [run["id"] for run in cluster.runs()] == [last, first] and cluster.uploads() == []


def test_an_admin_deletes_a_removed_users_lost_upload_by_taking_over_the_name(secure, add_user, cli):
    upload = ls.connect(**add_user("ada")).upload(np.arange(7, dtype=np.int16)).id
    (chunk_list,) = [path for path in secure.data.glob("store/chunks/*/*") if b"int16" in path.read_bytes()]
    chunk_list.unlink()
    cli("user", "remove", "ada", **secure.admin)
    cli("uploads", "--delete", upload, code=7, **secure.admin)
    assert upload not in cli("uploads", "--delete", upload, **add_user("ada", "--replace")).stdout
