"""Harms the files of a coordinator, at places that a seed chooses."""

# Globs within its data directory.
FILES = {
    "database": "etcd/data/member/snap/db",
    "log": "etcd/data/member/wal/*.wal",
    "snapshot": "etcd/data/member/snap/*.snap",
    "standing": "etcd/standing.json",
    "configuration": "running.toml",
    "format": "store/FORMAT",
}
RECORDS = [b"scheduler/runs/", b"scheduler/cluster", b"api/arrays/", b"api/tokens/", b"election/leader"]
SECTOR_BYTES = 512


def _flip(path, at, rng):
    with open(path, "r+b") as file:
        file.seek(at)
        byte = file.read(1) or b"\0"
        file.seek(at)
        file.write(bytes([byte[0] ^ 1 << rng.randrange(8)]))


def _overwrite_sector(path, at, sector):
    with open(path, "r+b") as file:
        file.seek(at - at % SECTOR_BYTES)
        file.write(sector)


def _truncate(path, at, _):
    with open(path, "r+b") as file:
        file.truncate(at)


HARMS = {
    "flip": _flip,
    "zeros": lambda path, at, _: _overwrite_sector(path, at, bytes(SECTOR_BYTES)),
    "noise": lambda path, at, rng: _overwrite_sector(path, at, rng.randbytes(SECTOR_BYTES)),
    "truncate": _truncate,
    "remove": lambda path, *_: path.unlink(),
}


def harm(data, kind, how, rng):
    """Harms the newest file of a kind, within the part that has been written. Says what it did."""
    path = max(data.glob(FILES[kind]), default=None)
    if path is None:
        return f"no {kind}"
    at = rng.randrange(max(1, len(path.read_bytes().rstrip(b"\0"))))
    HARMS[how](path, at, rng)
    return f"{how} at {at} of {path.relative_to(data)}"


def flip_in_records(data, key, rng, reach=300):
    """Flips a bit in or near each copy of a key in the database, most of which is free pages. Says where."""
    path = data / FILES["database"]
    contents, offset, at = path.read_bytes(), rng.randrange(-4, reach), 0
    while (at := contents.find(key, at + 1)) > 0:
        _flip(path, at + offset, rng)
    return f"flip at {offset} from {key!r}"
