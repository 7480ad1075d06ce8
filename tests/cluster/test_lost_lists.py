"""An upload whose list of chunks is lost stops collection, and health says so."""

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
