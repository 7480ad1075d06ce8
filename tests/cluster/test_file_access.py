"""On a shared cluster, a user's runs use only the folders that an admin has listed."""

import json
import os
import shutil
from types import SimpleNamespace

import numpy as np
import pytest
import requests
import zarr
from launch_support import marked

import loomsplit as ls

X = np.arange(64, dtype="u1")
GRAPH = ls.trace(lambda x: {"x": x}, x=X)


@pytest.fixture
def site(secure, add_user, tmp_path):
    for folder in ("mine", "mine-not", "public"):
        (tmp_path / folder).mkdir()
        np.save(tmp_path / folder / "x.npy", X)
    name, admin = tmp_path.name, ls.connect(**secure.admin)
    user = ls.connect(**add_user(name))
    admin.set_folders(name, read=[tmp_path / "public"], write=marked(tmp_path / "mine"))
    return SimpleNamespace(name=name, admin=admin, user=user)


def read(user, path):
    """The client doesn't look at the file first."""
    return user.submit(GRAPH, {"x": ls.FileArray(str(path), None, GRAPH.inputs["x"])}).result()["x"]


def test_files_are_off_until_an_admin_lists_folders(secure, add_user, cli, tmp_path):
    np.save(tmp_path / "x.npy", X)
    login = add_user("newcomer")
    for someone in (login, secure.admin):
        with pytest.raises(ls.Denied, match="until an admin lists"):
            read(ls.connect(**someone), tmp_path / "x.npy")
    cli("user", "folders", "newcomer", "--read", ".", code=6, **login)
    cli("user", "folders", "admin", code=6, **login)
    cli("user", "folders", "mistyped", "--read", ".", code=7, **secure.admin)
    cli("user", "folders", "newcomer", "--read", ".", **secure.admin)
    assert json.loads(cli("user", "folders", "newcomer", "--json", **login).stdout)["read"] == [str(tmp_path)]
    assert np.array_equal(read(ls.connect(**login), tmp_path / "x.npy"), X)
    cli("user", "remove", "newcomer", **secure.admin)
    assert ls.connect(**add_user("newcomer", "--replace")).folders("newcomer") == {"read": [], "write": []}


@pytest.mark.parametrize("kept, status", [("public", 403), ("mine", 200)])
def test_a_submission_is_judged_by_the_folders_at_its_end(secure, add_user, tmp_path, kept, status):
    login, admin = add_user(name := f"late-{kept}"), ls.connect(**secure.admin)
    (tmp_path / "mine").mkdir()
    admin.set_folders(name, write=[marked(tmp_path / "mine"), tmp_path / "public"])
    headers = {"Authorization": f"Bearer {login['token']}"}

    def post(path, more, **body):
        return requests.post(login["url"] + path, headers=headers | more, verify=login["ca"], timeout=60, **body)

    graph = post("/v1/chunks", {"Content-Type": "application/octet-stream"}, data=GRAPH.to_bytes()).json()["chunks"]
    inputs = {"x": {"array": ls.connect(**login).upload(X).id}}
    body = {"graph": graph, "inputs": inputs, "outputs": {"x": str(tmp_path / "mine/x.npy")}}
    while (reply := post("/v1/runs", {"Loomsplit-Request": "1"}, json=body)).status_code == 409:
        pass
    assert reply.status_code == 412
    admin.set_folders(name, write=[tmp_path / kept])
    while reply.status_code in (409, 412):
        lease = reply.headers["Loomsplit-Lease"]
        reply = post("/v1/runs", {"Loomsplit-Request": "1", "Loomsplit-Lease": lease}, json=body)
    assert reply.status_code == status


def test_no_path_or_link_leads_out(site, tmp_path):
    mine, other = tmp_path / "mine", tmp_path / "mine-not"
    links = {"file": other / "x.npy", "folder": other, "broken": other / "absent", "fine": "../public/x.npy"}
    for name, target in links.items():
        (mine / name).symlink_to(target)
    zarr.open(str(mine / "x.zarr"), "w", shape=64, dtype="u1", compressor=None)
    X.tofile(other / "raw")
    (mine / "x.zarr/0").symlink_to(other / "raw")
    ways = ["file", "folder/x.npy", "folder/absent", "broken", other / "x.npy", other / "absent/x.npy"]
    for way in [*ways, f"/proc/self/root{other}/x.npy"]:
        for use in (read, ls.Client.file):
            with pytest.raises(ls.Denied, match="outside the folders"):
                use(site.user, mine / way)
    with pytest.raises(ls.Denied, match="outside the folders"):
        read(site.user, mine / "x.zarr")
    assert np.array_equal(read(site.user, mine / "fine"), X)
    with pytest.raises(ls.NotFound):
        read(site.user, mine / "absent")


def test_a_link_in_place_of_a_listed_folder_leads_nowhere(site, tmp_path):
    shutil.rmtree(tmp_path / "mine")
    (tmp_path / "mine").symlink_to(tmp_path / "mine-not")
    with pytest.raises(ls.Denied, match="outside the folders"):
        read(site.user, tmp_path / "mine/x.npy")
    with pytest.raises(ls.Invalid, match="link to .*mine-not"):
        site.admin.set_folders(site.name, read=[tmp_path / "mine"])


def test_outputs_need_a_folder_to_write_and_get_its_rights(site, tmp_path):
    (tmp_path / "mine/out").symlink_to(tmp_path / "public")
    for folder in ("public", "mine-not", "mine/out"):
        with pytest.raises(ls.Denied, match="outside the folders"):
            site.user.submit(GRAPH, {"x": X}, outputs={"x": tmp_path / folder / "y.npy"})
    (tmp_path / "mine").chmod(0o770)
    site.user.submit(GRAPH, {"x": X}, outputs={"x": tmp_path / "mine/y.zarr"}).result()
    assert [(tmp_path / "mine/y.zarr" / part).stat().st_mode & 0o777 for part in ("", "0")] == [0o770, 0o660]


@pytest.mark.skipif(os.geteuid() != 0, reason="it needs a second account")
def test_an_output_has_its_folders_group(site, tmp_path):
    os.chown(tmp_path / "mine", 4321, 4322)
    (tmp_path / "mine").chmod(0o770)
    for name in "y.npy", "y.zarr":
        site.user.submit(GRAPH, {"x": X}, outputs={"x": tmp_path / "mine" / name}).result()
        np.testing.assert_equal(read(site.user, tmp_path / "mine" / name), X)
    assert {(tmp_path / "mine" / name).stat().st_gid for name in ("y.npy", "y.zarr", "y.zarr/0")} == {4322}


def test_the_clusters_own_files_are_closed_even_within_a_listed_folder(site, secure):
    root = secure.data.parent
    site.admin.set_folders(site.name, write=[root])
    for folder in (secure.data / "logs", root / "admin", *root.glob("machines/*")):
        np.save(folder / "x.npy", X)
        with pytest.raises(ls.Denied, match="cluster's own"):
            read(site.user, folder / "x.npy")
        with pytest.raises(ls.Denied, match="cluster's own"):
            site.user.submit(GRAPH, {"x": X}, outputs={"x": folder / "y.npy"})


def read_as_a_chunk(user, store, place):
    shutil.rmtree(store, ignore_errors=True)
    zarr.open(str(store), "w", shape=64, dtype="u1", compressor=None)
    place(store / "0")
    return read(user, store)


def test_no_copy_of_a_private_file_of_the_clusters_is_open(site, secure, tmp_path):
    site.admin.upload(np.arange(1000))
    root = secure.data.parent
    files = [*root.glob("admin/*"), *root.glob("machines/*/*"), *secure.data.glob("store/*/*")]
    private = [file for file in files if file.is_file() and not file.stat().st_mode & 0o044][:20]
    assert len(private) > 3
    for file in private:
        copy = shutil.copy(file, tmp_path / "public/copy")
        for place in (lambda chunk: chunk.symlink_to(copy), lambda chunk: shutil.copy(copy, chunk)):
            with pytest.raises(ls.Denied, match="only the cluster's account"):
                read_as_a_chunk(site.user, tmp_path / "mine/x.zarr", place)


def test_no_link_leads_into_a_private_folder_of_the_clusters(site, tmp_path):
    (backup := tmp_path / "public/backup").mkdir(0o700)
    X.tofile(backup / "raw")
    with pytest.raises(ls.Denied, match="only the cluster's account"):
        read_as_a_chunk(site.user, tmp_path / "mine/x.zarr", lambda chunk: chunk.symlink_to(backup / "raw"))


def test_a_backup_of_a_store_is_closed_whatever_its_rights(site, secure, tmp_path):
    for mark in "FORMAT", "LABEL":
        shutil.copyfile(secure.data / "store" / mark, tmp_path / "public" / mark)
    with pytest.raises(ls.Denied, match="cluster's own"):
        read(site.user, tmp_path / "public/x.npy")


@pytest.mark.parametrize("name", ["y.npy", "y.zarr"])
def test_an_output_in_a_private_folder_can_be_read(site, tmp_path, name):
    (tmp_path / "mine").chmod(0o700)
    site.user.submit(GRAPH, {"x": X}, outputs={"x": tmp_path / "mine" / name}).result()
    assert np.array_equal(read(site.user, tmp_path / "mine" / name), X)


@pytest.mark.skipif(os.geteuid() != 0, reason="it needs a second account")
def test_anothers_file_with_the_name_of_a_mark_closes_nothing(site, tmp_path):
    for mark in "running.toml", "LOOMSPLIT-STORE":
        (tmp_path / mark).touch()
        os.chown(tmp_path / mark, 4321, 4321)
    assert np.array_equal(read(site.user, tmp_path / "mine/x.npy"), X)


def test_resuming_needs_the_folders_still(site, tmp_path, job):
    np.save(tmp_path / "public/job.npy", job.x)
    shutil.copy(tmp_path / "public/job.npy", tmp_path / "mine")
    files = ls.file(tmp_path / "public/job.npy"), ls.file(tmp_path / "mine/job.npy", copy=True)
    referring, copying = (site.user.submit(job.graph, {**job.endless, "x": file}) for file in files)
    for run in (referring, copying):
        run.cancel()
    site.admin.set_folders(site.name, write=[tmp_path])
    assert referring.resume().cancel()["state"] == "cancelled"
    site.admin.set_folders(site.name)
    with pytest.raises(ls.Denied, match="has been taken"):
        referring.resume()
    assert copying.resume().cancel()["state"] == "cancelled"


@pytest.mark.parametrize("mode", [0o700, 0o711, 0o730], ids=oct)
def test_own_outputs(site, tmp_path, mode):
    for name in ("u.npy", "u.zarr"):
        (tmp_path / "mine").chmod(mode)
        (run := site.user.submit(GRAPH, {"x": X}, outputs={"x": tmp_path / "mine" / name})).wait()
        (tmp_path / "mine").chmod(0o750)
        assert np.array_equal(site.user.submit(GRAPH, {"x": run.output("x")}).result()["x"], X)


def test_no_link_makes_a_chunk_of_a_groups_secret(site, tmp_path):
    zarr.open(str(tmp_path / "mine/x.zarr"), "w", shape=64, dtype="u1", compressor=None)
    X.tofile(keys := tmp_path / "public/s3.toml")
    keys.chmod(0o640)
    (tmp_path / "mine/x.zarr/0").symlink_to(keys)
    with pytest.raises(ls.Denied, match="only the cluster's account"):
        read(site.user, tmp_path / "mine/x.zarr")


def test_ordinary_names_close_no_folder(site, tmp_path):
    for name in ("LABEL", "FORMAT"):
        (tmp_path / "mine" / name).mkdir()
    (tmp_path / "running.toml").touch()
    assert np.array_equal(read(site.user, tmp_path / "mine/x.npy"), X)
