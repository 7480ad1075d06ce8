"""A paused machine doesn't hold up the outputs of other machines' runs."""

import signal

from issue_support import Network, heavy_promise, reach

import loomsplit as ls


def stirring(size):
    def program(trips):
        return {"u": ls.fori_loop(0, trips, lambda _, x: ls.sin(ls.roll(x, 1)), ls.arange(size) * 1.0, name="steps")}

    return ls.trace(program, trips=1)


@heavy_promise(240)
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
