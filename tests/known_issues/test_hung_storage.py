"""Storage that hangs or fails holds up only the runs that use it."""

import signal
import time

from issue_support import Network, aside, has_ended, heavy_issue, iterating, known_issue, reach
from testbed import hung, wait_until

import loomsplit as ls

ONES = ls.trace(lambda k: {"u": ls.ones(1000) * k}, k=1.0)


def stirring(size):
    def program(trips):
        return {"u": ls.fori_loop(0, trips, lambda _, x: ls.sin(ls.roll(x, 1)), ls.arange(size) * 1.0, name="steps")}

    return ls.trace(program, trips=1)


@known_issue
def test_hung_folder_stops_all_users_files(tmp_path):
    def write(client, path):
        return client.submit(ONES, {"k": 1.0}, outputs={"u": path}).wait()

    cluster, folders = Network(tmp_path, [1]), [tmp_path / "ada", tmp_path / "bob"]
    ada, bob = (folder.mkdir() or cluster.user(folder.name, folder) for folder in folders)
    with hung(folders[0], "nsenter", "-m", "-t", cluster.worker_machines[0].process.pid):
        for number in range(4):
            aside(write, ada, folders[0] / f"{number}.npy")
        time.sleep(5)
        assert wait_until(aside(write, bob, folders[1] / "u.npy").done, 15)


@heavy_issue(300)
def test_one_hung_mount_hangs_the_run(tmp_path):
    cluster = Network(tmp_path, [1, 1])
    (folder := tmp_path / "ada").mkdir()
    ada = cluster.user("ada", folder)
    job = ada.submit(stirring(10**6), {"trips": 4000}, outputs={"u": folder / "u.npy"}, workers=2)
    iterating(job)
    with hung(folder, "nsenter", "-m", "-t", cluster.crew(job)[0].process.pid):
        assert wait_until(lambda: has_ended(job), 160)


@heavy_issue(240)
def test_paused_machine_stalls_publishing(tmp_path):
    cluster = Network(tmp_path, [4, 8], 400 << 20)
    (folder := tmp_path / "ada").mkdir()
    ada, unused = cluster.user("ada", folder), cluster.worker_machines[1]
    cluster.admin.drain(unused.host)
    jobs = ada.sweep(stirring(20_000), [{"trips": 20_000}] * 24, outputs={"u": f"{folder}/{{}}.npy"}, workers=1)
    reach(lambda: any(folder.glob("*.npy")))
    cluster.admin.drain(unused.host, False)
    unused.send(signal.SIGSTOP)
    statuses = [job.wait(120) for job in jobs]
    assert max(each["seconds"]["store"] for each in statuses if each["attempts"] == 1) < 8
