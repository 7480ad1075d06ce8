"""Arrays that are in the cluster already. Either kind can stand for an input."""

from __future__ import annotations

from typing import TYPE_CHECKING, Any

import numpy as np
from numpy.typing import NDArray

from ._dtypes import name_of, supported
from ._outputs import STRUCTURE
from ._session import Json, Session, segment
from ._transfers import download
from .errors import Invalid, NotFound

if TYPE_CHECKING:
    from ._run import Run


class UploadedArray:
    """What `client.upload` stored. It lasts until `expires_at`, in seconds since 1970, or until it is deleted."""

    def __init__(self, session: Session, description: Json) -> None:
        self._session = session
        self.id: str = description["id"]
        self.name: str = description["name"]
        self.dtype = supported(description["dtype"])
        self.shape: tuple[int, ...] = tuple(description["shape"])
        self.expires_at: float = description["expires_at"]

    def read(self, *, progress: bool | None = None) -> NDArray[Any]:
        """Downloads the array."""
        description = self._session.call("GET", self._path())
        return download(self._session, f"{self._path()}/data", [description], progress=progress)[0]

    def delete(self) -> None:
        """Runs that were submitted with it are not affected."""
        self._session.call("DELETE", self._path())

    def _path(self) -> str:
        return f"/v1/arrays/{segment(self.id)}"

    def _as_input(self, session: Session) -> Json:
        """Its id comes from its contents, so it means the same on any cluster."""
        return {"array": self.id}

    def __repr__(self) -> str:
        return f"UploadedArray({self.id!r}, {name_of(self.dtype)}{list(self.shape)})"


class RunOutput:
    """One output of a run. Using it waits for the run to end."""

    def __init__(self, run: Run, name: str) -> None:
        self.run = run
        self.name = name

    @property
    def dtype(self) -> np.dtype[Any]:
        return supported(self._locate()[0]["dtype"])

    @property
    def shape(self) -> tuple[int, ...]:
        return tuple(self._locate()[0]["shape"])

    def read(self, *, progress: bool | None = None) -> NDArray[Any]:
        """Downloads this output alone."""
        description, first = self._locate()
        return download(self.run._session, f"{self.run._path}/outputs/data", [description], first, progress)[0]

    def _locate(self) -> tuple[Json, int]:
        """The output's description, and the number of its first chunk."""
        outputs, first = self.run._outputs(), 0
        for output in outputs:
            if output["name"] == self.name:
                return output, first
            first += len(output["chunks"])
        names = ", ".join(output["name"] for output in outputs if output["name"] != STRUCTURE)
        raise NotFound(f"run {self.run.id} has no output {self.name!r}; it has {names}")

    def _as_input(self, session: Session) -> Json:
        description, _ = self._locate()
        if session is not self.run._session and description not in self._outputs_through(session):
            raise Invalid(f"{self!r} is on another cluster; pass its data instead, from read()")
        return {"run": self.run.id, "output": self.name}

    def _outputs_through(self, session: Session) -> Json:
        """Each cluster numbers its own runs, so for another client the id may mean another run."""
        if session.call("GET", self.run._path)["state"] != "succeeded":
            return []
        return session.call("GET", f"{self.run._path}/outputs")["outputs"]

    def __repr__(self) -> str:
        return f"RunOutput(run {self.run.id}, {self.name!r})"
