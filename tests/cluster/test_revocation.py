"""A token ends with its revocation, even in the middle of a request, and with its user's record."""

import http.client
import json
import socket
import ssl
from urllib.parse import urlsplit

import numpy as np
import pytest
from launch_support import API_PORT, admin_login, encode, eventually, machines

import loomsplit as ls


def start_get(login, path):
    """The connection takes little at a time, so the server can't send far ahead."""
    context = ssl.create_default_context(cafile=login["ca"])
    connection = http.client.HTTPSConnection(urlsplit(login["url"]).netloc, context=context, timeout=60)
    connection.connect()
    connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 10)
    connection.request("GET", path, headers={"Authorization": f"Bearer {login['token']}"})
    return connection


def test_a_request_that_waits_gets_nothing_after_the_revocation(secure, add_user, job):
    admin, login = ls.connect(**secure.admin), add_user("waiting")
    run = ls.connect(**login).submit(job.graph, job.endless)
    poll = start_get(login, f"/v1/runs/{run.id}?wait=20")
    run.status()
    admin.remove_user("waiting")
    admin.run(run.id).cancel()
    answer = poll.getresponse()
    assert answer.status in (401, 403) and json.load(answer)["error"]["kind"] == "denied"


def test_a_download_is_cut_at_the_revocation(secure, add_user):
    login = add_user("downloading")
    upload = ls.connect(**login).upload(np.zeros(8 << 20))
    answer = start_get(login, f"/v1/arrays/{upload.id}/data").getresponse()
    assert answer.status == 200
    ls.connect(**secure.admin).remove_user("downloading")
    with pytest.raises((http.client.IncompleteRead, OSError)):
        answer.read()


def test_a_token_whose_users_record_was_dropped_is_refused(tmp_path):
    with machines(tmp_path / "cluster", coordinators=1) as (machine,):
        machine.start()
        eventually(machine.health)
        login = admin_login(tmp_path / "cluster", f"{machine.host}:{API_PORT}")
        token = ls.connect(**login).add_user("ada", admin=True)
        machine.etcd("kv/deleterange", key=encode("api/users/ada"))
        with pytest.raises(ls.Denied):
            ls.connect(**{**login, "token": token}).runs()
