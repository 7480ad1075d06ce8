"""Mending a cluster that has lost coordinators."""

import os

import numpy as np
from issue_support import heavy_issue, known_issue, reach
from launch_support import PROGRAM, Machine, kill, machines, run_program, start
from test_machines import health, login
from testbed import run, wait_until

import loomsplit as ls


def await_repair(machine, seconds):
    return run_program("await-repair", "--config", machine.folder / "node.toml", "--timeout", seconds).returncode == 0


@heavy_issue(240)
def test_replacement_needs_a_dead_peers_name(tmp_path):
    def publish():
        (tmp_path / "hosts").write_text("".join(f"{address} {name}\n" for name, address in addresses.items()))

    names = [f"c{number}.lab.test" for number in range(1, 6)]
    addresses = {"localhost": "127.0.0.1"} | {name: f"127.0.9.{number}" for number, name in enumerate(names, 1)}
    publish()
    (tmp_path / "nsswitch.conf").write_text("passwd: files\ngroup: files\nhosts: files\n")
    for file in "hosts", "nsswitch.conf":
        run("mount", "--bind", tmp_path / file, f"/etc/{file}")  # Only the test's own mount namespace sees these.
    run(PROGRAM, "init", tmp_path / "cluster", "--coordinators", ",".join(names))
    everyone = [Machine(tmp_path / "cluster", name) for name in names]
    for machine in everyone:
        config = machine.folder / "node.toml"
        config.write_text(f'listen = "{addresses[machine.host]}"\n' + config.read_text())
    start(*everyone)
    reach(lambda: all(map(health, everyone)))
    reach(lambda: await_repair(everyone[0], 30))
    replaced, gone = everyone[-2:]
    gone.kill()
    del addresses[gone.host]
    publish()
    replaced.empty_disk()
    (replaced.folder / "output").unlink()
    replaced.start()
    assert wait_until(lambda: replaced.said("votes again"), 45), (replaced.folder / "output").read_text()[-500:]


@known_issue
def test_lost_run_cannot_be_deleted(tmp_path):
    with machines(tmp_path, 3, workers=1) as everyone:
        survivor, admin = everyone[0], login(tmp_path, everyone[:3])
        start(*everyone)
        reach(lambda: all(health(machine).get("workers") for machine in everyone[:3]))
        (store,) = [child for child in survivor.children() if child.cmdline()[1:3] == ["process", "store"]]
        store.suspend()  # So that only the disks that will be lost have the run.
        x = np.arange(30_000.0)
        job = ls.connect(**admin).submit(ls.trace(lambda x: {"y": x * 2}, x=x), {"x": x})
        job.result(timeout=60)
        await_repair(survivor, 10)
        kill(*everyone)
        for machine in everyone[1:3]:
            machine.empty_disk()
        run(PROGRAM, "recover", "--config", survivor.folder / "node.toml")
        survivor.start()
        wait_until(lambda: health(survivor), 30)
        start(*everyone[1:3])
        reach(lambda: all(map(health, everyone[:3])))
        await_repair(survivor, 30)
        reach(lambda: f"the run {job.id} is lost" in str(health(survivor).get("warnings")))
        variables = {f"LOOMSPLIT_{name.upper()}": str(value) for name, value in admin.items()}
        deleted = run_program("delete", job.id, env=os.environ | variables)
        assert deleted.returncode == 0, deleted.stderr
