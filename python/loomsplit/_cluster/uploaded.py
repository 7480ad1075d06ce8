"""An array that is in the cluster already, and can stand for an input."""

from typing import Any

from numpy.typing import NDArray

from .._base.dtypes import name_of, supported
from .._base.lazy_array import Unread
from .session import Json, Session, segment
from .transfers import download


class UploadedArray(Unread):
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
