"""A file that is saved over another is whole, or the other stays."""

import errno
import os
import resource
import stat
import struct

import numpy as np
import pytest

import loomsplit as ls

SMALL = ls.trace(lambda x: {"y": x + 1}, x=0.0)
LARGE = ls.trace(lambda x: {"y": x + np.arange(50_000.0)}, x=0.0)


def test_a_save_that_fails_leaves_the_old_file_and_no_other(tmp_path):
    SMALL.save(tmp_path / "graph")
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (100_000, limits[1]))
    try:
        with pytest.raises(OSError) as failure:
            LARGE.save(tmp_path / "graph")
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    assert (failure.value.errno, failure.value.filename) == (errno.EFBIG, str(tmp_path / "graph"))
    assert [file.read_bytes() for file in tmp_path.iterdir()] == [SMALL.to_bytes()]


def test_a_save_follows_links_and_keeps_permissions(tmp_path):
    link, file = tmp_path / "link", tmp_path / ("n" * 255)
    link.symlink_to(file.name)
    SMALL.save(link)
    file.chmod(0o660)
    LARGE.save(link)
    assert link.is_symlink() and file.read_bytes() == LARGE.to_bytes()
    assert stat.S_IMODE(file.stat().st_mode) == 0o660


def test_a_save_keeps_the_owner_the_group_and_the_access_list(tmp_path):
    if os.geteuid() != 0:
        pytest.skip("only root can give a file away")
    file, name = tmp_path / "graph", "system.posix_acl_access"
    # The owner, one more user, the group, the mask and others.
    entries = [(1, 6, -1), (2, 4, 61002), (4, 0, -1), (16, 4, -1), (32, 0, -1)]
    SMALL.save(file)
    os.chown(file, 61001, 61010)
    LARGE.save(file)
    assert (file.stat().st_uid, file.stat().st_gid) == (61001, 61010)
    access = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)
    try:
        os.setxattr(file, name, access)
    except OSError:
        return  # This file system has no such lists.
    SMALL.save(file)
    assert os.getxattr(file, name) == access


def test_a_pipe_is_written_to():
    reader, writer = os.pipe()
    with open(reader, "rb") as pipe:
        SMALL.save(f"/dev/fd/{writer}")
        os.close(writer)
        assert pipe.read() == SMALL.to_bytes()


def test_a_wrong_path_raises_what_open_would(tmp_path):
    with pytest.raises(FileNotFoundError):
        SMALL.save(tmp_path / "absent" / "graph")
    with pytest.raises(IsADirectoryError):
        SMALL.save(tmp_path)
