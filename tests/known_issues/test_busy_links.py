"""Bytes that move slowly on a sound link are no fault."""

import contextlib
import os
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from issue_support import ENDLESS, Network, assert_no_attempt_is_lost, heavy_issue, known_issue
from issue_support import limit_rate, many_operations
from testbed import run

import loomsplit as ls


@known_issue
def test_busy_link_times_out_the_store(tmp_path):
    cluster = Network(tmp_path, [8], memory=1 << 30)
    limit_rate(cluster.worker_machines[0], "100mbit")
    graph = ls.trace(lambda x: ls.sin(ls.arange(8 << 22) * x), x=1.0)
    assert_no_attempt_is_lost([cluster.admin.submit(graph, {"x": 1.0}, workers=8)], 80)


@heavy_issue(240)
def test_large_plan_silences_the_scheduler(tmp_path):
    cluster = Network(tmp_path, [32], memory=256 << 20)
    limit_rate(cluster.worker_machines[0], "100mbit")
    cases = [{"x": np.full(16, k / 32)} for k in range(32)]
    assert_no_attempt_is_lost(cluster.admin.sweep(many_operations(), cases, workers=1), 160)


@known_issue
def test_logs_silence_their_workers(tmp_path):
    def step(_, x):
        ls.log("x", x)
        return ls.sin(x)

    cluster = Network(tmp_path, [32])
    limit_rate(cluster.worker_machines[0], "20mbit")
    graph = ls.trace(lambda scale: ls.sum(ls.fori_loop(0, 4, step, ls.arange(2**17) * scale)), scale=1.0)
    assert_no_attempt_is_lost(cluster.admin.sweep(graph, [{"scale": 1.0 + k} for k in range(32)], workers=1), 80)


@heavy_issue(240)
def test_large_value_silences_its_worker():
    def hand_over(x):
        with ls.device(0):
            large = ls.arange(1 << 27) * x
        with ls.device(1):
            return ls.max(large * large)

    def multiply(_, row):
        square = ls.broadcast_to(row, (2000, 2000)) + ls.arange(2000)[:, None]
        product = square @ square
        return product[0] + product[-1]

    os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
    inputs = {"row": np.ones(2000, np.int64)}
    busy = ls.trace(lambda row: ls.fori_loop(0, ENDLESS, multiply, row), **inputs)
    with ls.LocalCluster(workers=2, worker_memory="12GB", runs_per_worker=16) as cluster:
        for _ in range(14):
            cluster.submit(busy, inputs, workers=1)
        time.sleep(3)
        assert_no_attempt_is_lost([cluster.submit(ls.trace(hand_over, x=1.0), {"x": 1.0}, workers=2)], 150)


class Tunnel:
    """Forwards ports. All its connections share 20 Mbit/s on the way to the cluster."""

    def __init__(self):
        self.free_at, self.lock = 0.0, threading.Lock()

    def to(self, url):
        listener = socket.create_server(("127.0.0.1", 0))
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
        threading.Thread(target=self._accept, args=(listener, int(url.rpartition(":")[2])), daemon=True).start()
        return f"http://127.0.0.1:{listener.getsockname()[1]}"

    def _accept(self, listener, port):
        while True:
            near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
            for way in (near, far, 1 / 2.5e6), (far, near, 0):
                threading.Thread(target=self._pump, args=way, daemon=True).start()

    def _pump(self, source, sink, seconds_per_byte):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 14):
                if seconds_per_byte:
                    with self.lock:
                        due = self.free_at = max(self.free_at, time.monotonic() - 0.02) + len(data) * seconds_per_byte
                    time.sleep(max(0, due - time.monotonic()))
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)


def upload_error(url, mebibytes):
    try:
        ls.connect(url).upload(np.random.default_rng().random(mebibytes << 17))
    except ls.Unavailable as error:
        return error


@heavy_issue(240)
def test_upload_fails_on_buffered_link():
    with ls.LocalCluster(workers=1, coordinators=3) as cluster:
        assert upload_error(",".join(map(Tunnel().to, cluster.url.split(","))), 96) is None


@heavy_issue(400)
def test_upload_fails_on_promised_link():
    """About every second upload fails, so three are tried, each with a cluster and a link of its own."""

    def tc(kind, words):
        run("tc", kind, "add", "dev", "lo", *words.split())

    run("ip", "link", "set", "lo", "mtu", 1500)
    tc("qdisc", "root handle 1: htb")
    with contextlib.ExitStack() as stack, ThreadPoolExecutor() as pool:
        urls = [stack.enter_context(ls.LocalCluster(workers=1, coordinators=3)).url for _ in range(3)]
        for link, url in enumerate(urls, 2):
            tc("class", f"parent 1: classid 1:{link} htb rate 1gbit")
            tc("qdisc", f"parent 1:{link} handle {link}: tbf rate 20mbit burst 32kb latency 200ms")
            for port in (each.rpartition(":")[2] for each in url.split(",")):
                tc("filter", f"parent 1: protocol ip u32 match ip dport {port} 0xffff flowid 1:{link}")
        assert list(pool.map(upload_error, urls, [288] * 3)) == [None] * 3
