"""The record: a folder of files with one JSON object on each line. Each has an `op`, a `start` and an `end`."""

import hashlib
import json
import time
from collections import defaultdict
from pathlib import Path

import loomsplit as ls

ERRORS = (ls.Refused, ls.Unavailable, ls.NotFound, ls.Denied, ls.RunFailed, ls.Invalid)


def describe_array(array):
    return f"{array.dtype}{list(array.shape)} {hashlib.sha256(array.tobytes()).hexdigest()}"


def describe_outputs(outputs):
    return {name: describe_array(array) for name, array in outputs.items()}


def describe_logs(entries):
    """Only the order within one name is promised."""
    by_name = defaultdict(list)
    for name, value, iterations in entries:
        by_name[name].append(f"{list(iterations.values())} {value.tobytes().hex()}")
    return dict(by_name)


def describe_saved(entries):
    return [f"{list(iterations.values())} {describe_array(value)}" for value, iterations in entries]


class Recorder:
    """Writes one file, from one thread."""

    def __init__(self, folder, name):
        Path(folder).mkdir(parents=True, exist_ok=True)
        self._file = open(Path(folder) / f"{name}.jsonl", "x", buffering=1)

    def write(self, op, start, **fields):
        event = {"op": op, "start": start, "end": time.time(), **fields}
        self._file.write(json.dumps(event) + "\n")
        return event

    def call(self, op, action, **sent):
        """Records what `action` gives as `got`, or what it raises as `error` and `message`."""
        start = time.time()
        try:
            outcome = {"got": action()}
        except Exception as error:
            kind = next((known for known in ERRORS if isinstance(error, known)), type(error))
            outcome = {"error": kind.__name__, "message": str(error)}
        return self.write(op, start, **sent, **outcome)

    def close(self):
        self._file.close()


def read_record(folder):
    lines = [line for path in sorted(Path(folder).glob("*.jsonl")) for line in path.read_text().splitlines()]
    return sorted(map(json.loads, lines), key=lambda event: event["start"])
