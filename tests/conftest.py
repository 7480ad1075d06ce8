"""Fixtures that all folders share."""

import pytest

import loomsplit as ls


@pytest.fixture(scope="session", autouse=True)
def no_outside_cluster():
    """A developer's own settings must never point a test at a real cluster."""
    with pytest.MonkeyPatch.context() as patch:
        for name in ("URL", "TOKEN", "CA", "USER"):
            patch.delenv(f"LOOMSPLIT_{name}", raising=False)
        yield


@pytest.fixture(scope="session")
def cluster():
    """Four workers, shared by the tests that do them no harm."""
    with ls.LocalCluster(workers=4) as started:
        yield started
