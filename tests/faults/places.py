"""Where the load keeps its files. It reads and writes them without Loomsplit."""

import io
import tomllib
from pathlib import Path

import numpy as np
import zarr
from s3_support import S3Arrays

import loomsplit as ls


class Folder:
    def __init__(self, location):
        self.location = location

    def save(self, name, array):
        np.save(path := f"{self.location}/{name}", array)
        return path

    def handle(self, _, path):
        return ls.file(path)

    def load(self, path):
        """None if there is none."""
        if Path(path).exists():
            return np.load(path) if path.endswith(".npy") else zarr.open_array(path, "r")[...]


class Bucket(S3Arrays):
    def __init__(self, location, account_file):
        account = tomllib.loads(Path(account_file).read_text())
        super().__init__(account["endpoints"][0], account["access_key"], account["secret_key"])
        self.location = location

    def save(self, name, array):
        np.save(file := io.BytesIO(), array)
        self.put(f"{self.location.removeprefix('s3://')}/{name}", file.getvalue())
        return f"{self.location}/{name}"

    def handle(self, client, url):
        return client.file(url)
