"""Runs graphs on a cluster. docs/researchers/running.md is the guide."""

from ._client import Client, connect
from ._handles import RunOutput, UploadedArray
from ._local_cluster import LocalCluster, find_program
from ._run import LoggedValue, Run
from ._submissions import SweepRefused
from ._values import LoopState, SavedValues

__all__ = [
    "Client",
    "LocalCluster",
    "LoggedValue",
    "LoopState",
    "Run",
    "RunOutput",
    "SavedValues",
    "SweepRefused",
    "UploadedArray",
    "connect",
    "find_program",
]
