"""A FUSE mount that hangs while one of its files is open, as when a file server goes away during a read."""

import contextlib
import errno
import stat
import struct
import threading

from testbed import run

LOOKUP, FORGET, GETATTR, OPEN, READ, FLUSH, INIT, OPENDIR, INTERRUPT, BATCH_FORGET = 1, 2, 3, 14, 15, 25, 26, 27, 36, 42
ROOT, FILE = 1, 2


def _attributes(node):
    mode = stat.S_IFDIR | 0o755 if node == ROOT else stat.S_IFREG | 0o644
    return struct.pack("<6Q10I", node, 1 << 20, 0, 0, 0, 0, 0, 0, 0, mode, 1, 0, 0, 0, 4096, 0)


def _answer(operation, node, body):
    """Bytes, or an error's number."""
    if operation == INIT:
        return struct.pack("<4I2HI40x", 7, 31, 0, 0, 0, 0, 4096)
    if operation == LOOKUP:
        return struct.pack("<Q32x", FILE) + _attributes(FILE) if body == b"x.npy\0" else errno.ENOENT
    if operation == GETATTR:
        return bytes(16) + _attributes(node)
    return {OPEN: bytes(16), OPENDIR: bytes(16), FLUSH: b""}.get(operation, errno.ENOSYS)


def _serve(device, last, has_stalled):
    while not has_stalled.is_set():
        request = device.read(1 << 20)
        operation, number, node = struct.unpack_from("<4xIQQ", request)
        if operation not in (FORGET, BATCH_FORGET, INTERRUPT, READ):
            answer = _answer(operation, node, request[40:])
            error, body = (-answer, b"") if isinstance(answer, int) else (0, answer)
            device.write(struct.pack("<IiQ", 16 + len(body), error, number) + body)
        if operation == last:
            has_stalled.set()


@contextlib.contextmanager
def stalling(folder, last, *prefix):
    """It has one file, `x.npy`, and answers nothing after `last`, which is OPEN or READ. Gives that event."""
    with open("/dev/fuse", "r+b", buffering=0) as device:
        options = f"fd={device.fileno()},rootmode=40000,user_id=0,group_id=0"
        run(*prefix, "mount", "-inc", "-t", "fuse", "-o", options, "stalling", folder, pass_fds=[device.fileno()])
        threading.Thread(target=_serve, args=[device, last, has_stalled := threading.Event()], daemon=True).start()
        yield has_stalled
