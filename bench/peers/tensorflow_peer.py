"""A workload on TensorFlow, one server process for each device. `runners.tensorflow` starts and confines it.

It prints a line once it is set up, and then times one whole run for each line that it reads.
"""

import contextlib
import json
import os
import socket
import subprocess
import sys
import time

import tensorflow.compat.v1 as tf

from ..catalog import Problem
from ..workloads import checksum
from .tensorflow_adapter import Adapter, Value


def serve(device: int, addresses: list[str]) -> None:
    # The best of seven settings that were tried.
    config = tf.ConfigProto(inter_op_parallelism_threads=1 if device else 4, intra_op_parallelism_threads=1)
    server = tf.distribute.Server({"worker": addresses}, "worker", device, config=config)
    print(server.target, flush=True)
    sys.stdin.read()  # Ends with the parent.


def start_servers(devices: int) -> tuple[str, list[subprocess.Popen[bytes]]]:
    with contextlib.ExitStack() as stack:
        sockets = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(devices)]
        addresses = [f"127.0.0.1:{each.getsockname()[1]}" for each in sockets]
    command = [sys.executable, "-m", "bench.peers.tensorflow_peer", "serve"]
    servers = [
        subprocess.Popen([*command, json.dumps([device, addresses])], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        for device in range(devices)
    ]
    if not all(server.stdout and server.stdout.readline() for server in servers):
        sys.exit("a server didn't start")
    return f"grpc://{addresses[0]}", servers


def time_runs(problem: Problem) -> None:
    ls, graph = Adapter(), tf.Graph()
    fn, inputs = problem.build(ls)
    with graph.as_default(), ls.device(0):
        feeds = {name: tf.placeholder(array.dtype, array.shape) for name, array in inputs.items()}
        outputs = fn(**{name: Value(ls, tensor) for name, tensor in feeds.items()})
    fetches = {name: value.tensor for name, value in outputs.items()}
    feed = {feeds[name]: array for name, array in inputs.items()}
    target, _servers = start_servers(problem.devices)
    session = tf.Session(target, graph)
    session.run(fetches, {**feed, feeds["limit"]: 1})  # The first run optimises and splits the graph.
    print("ready", flush=True)
    for _ in sys.stdin:
        start = time.perf_counter()
        result = session.run(fetches, feed)
        seconds = time.perf_counter() - start
        figures = {"iterations": int(result["iterations"]), "checksum": checksum(result["x"]), "seconds": seconds}
        print(json.dumps(figures), flush=True)


if __name__ == "__main__":
    role, arguments = sys.argv[1], json.loads(sys.argv[2])
    if role == "serve":
        serve(*arguments)
    else:
        time_runs(Problem(*arguments))
    os._exit(0)  # A server can't be stopped cleanly.
