"""A worker machine sees only the runs that it is given."""

import hashlib
import hmac
import os
import socket
import ssl
import struct

import numpy as np
from issue_support import known_issue, reach
from launch_support import API_PORT, admin_login, machines

import loomsplit as ls

STORE_PORT, STORE_PROTOCOL, READ_REQUEST, TRAILER_BYTES = 7073, 2, 1, 16


def read_chunk(folder, host, digest, size):
    """Asks a storage node as a worker with this folder does, and gives the reply's payload."""
    tls = ssl.create_default_context(cafile=folder / "ca.pem")
    tls.load_cert_chain(folder / "certificate.pem", folder / "key.pem")
    with tls.wrap_socket(socket.create_connection((host, STORE_PORT), 10), server_hostname=host) as channel:
        replies = channel.makefile("rb")

        def ask(message):
            channel.sendall(struct.pack("<I", len(message)) + message)
            return replies.read(*struct.unpack("<I", replies.read(4)))

        own_nonce = os.urandom(32)
        nonces = own_nonce + ask(b"loomsplit channel\1" + own_nonce)[-32:]
        ask(hmac.digest((folder / "secret").read_bytes().strip(), b"loomsplit connector" + nonces, "sha256"))
        request = struct.pack("<Ii32sQQQ", STORE_PROTOCOL, READ_REQUEST, digest, size, 0, size)
        return ask(request + bytes(TRAILER_BYTES))[:-TRAILER_BYTES]


@known_issue
def test_worker_folder_reads_any_known_chunk(tmp_path):
    upload = np.random.default_rng().random(20_000)
    with machines(tmp_path, 1, workers=1) as (coordinator, never_started):
        coordinator.start()
        admin = ls.connect(**admin_login(tmp_path, f"{coordinator.host}:{API_PORT}"))
        reach(admin.health)
        admin.upload(upload)
        reply = read_chunk(never_started.folder, coordinator.host, hashlib.sha256(upload).digest(), upload.nbytes)
        is_the_upload = reply == upload.tobytes()
        assert not is_the_upload
