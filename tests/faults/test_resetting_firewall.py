"""A firewall that answers with resets must not pass for coordinators that have stopped."""

import os
import signal
import subprocess
import sys

import pytest

import loomsplit as ls
from testbed import Cluster, enter_namespaces, run, wait_until, why_no_namespaces


def reset_from(machine, *others):
    match = f"ip saddr {{ {', '.join(other.host for other in others)} }} tcp flags & rst == 0"
    rules = f"table ip cut {{ chain input {{ type filter hook input priority 0; {match} reject with tcp reset; }}; }}"
    run(*machine.inside("nft", "-f", "-"), input=rules)


def roll_back_behind_the_firewall(cluster):
    a, b, c = cluster.coordinators
    c.leave()  # So b sees it end in good order, and is refused from then on.
    reset_from(a, b), reset_from(c, b)
    c.start()
    assert wait_until(c.runs_etcd, 60)
    c.kill()  # It reboots, so a vouches for it no more.
    c.start()
    assert wait_until(lambda: "a missing one may hold changes" in (c.logs / "node.log").read_text(), 60)
    a.reconnect(), c.reconnect()
    assert wait_until(cluster.is_whole, 60)

    reset_from(b, a, c), reset_from(a, b), reset_from(c, b)
    a.send(signal.SIGSTOP)
    run("cp", "--archive", "--sparse=always", a.data, a.disk / "old")
    a.send(signal.SIGCONT)
    majority = ls.connect(f"https://{a.host}:7070,https://{c.host}:7070")
    wait_until(majority.health, 60)
    confirmed = majority.submit(ls.trace(lambda x: {"y": x}, x=1.0), {"x": 1.0})
    confirmed.result(60)

    c.kill(), a.kill(), a.erase_disk()
    (a.disk / "old").rename(a.data)
    for machine in cluster.coordinators:
        machine.reconnect()
    a.start()
    with pytest.raises(ls.Unavailable, match="a missing one may hold changes"):
        ls.connect().run(confirmed.id).status()
    c.start()
    wait_until(cluster.admin.health, 60)
    assert ls.connect().run(confirmed.id).status()["state"] == "succeeded"


@pytest.mark.timeout(300)
def test_a_rolled_back_disk_waits_although_the_stale_one_only_saw_refusals(tmp_path):
    if reason := why_no_namespaces():
        pytest.skip(f"namespaces can't be made here: {reason}")
    subprocess.run([sys.executable, __file__, tmp_path], env={**os.environ, "PYTHONPATH": os.pathsep.join(sys.path)},
                   check=True)


if __name__ == "__main__":
    enter_namespaces()
    roll_back_behind_the_firewall(Cluster(sys.argv[1], [1]))
