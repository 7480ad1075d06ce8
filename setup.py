"""Adds the program and the binding, which CMake builds, to the wheel. pyproject.toml has the rest.

LOOMSPLIT_BUILD_DIR names a build that is configured already, to be used instead of a new one.
"""

import json
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

from setuptools import Extension, setup
from setuptools.command.build_ext import build_ext

ROOT = Path(__file__).resolve().parent


def output_of(*command: object) -> str:
    return subprocess.run(list(map(str, command)), stdout=subprocess.PIPE, text=True).stdout


def configure(folder: Path) -> None:
    command = ["cmake", "-S", str(ROOT), "-B", str(folder), "-G", "Ninja", "-DCMAKE_BUILD_TYPE=Release"]
    command += ["-DLOOMSPLIT_TESTS=OFF", f"-DPython_EXECUTABLE={sys.executable}"]
    if not shutil.which("cmake") or subprocess.run(command).returncode != 0:
        group = (ROOT / "packages.txt").read_text().partition("# group: build")[2].partition("#")[0]
        packages = " ".join(group.split())
        sys.exit(f"Loomsplit can't be built here. On Debian 12, first run:\n  sudo apt install {packages}")


def debian_packages(program: Path) -> dict[str, str]:
    """The package of each shared library that the program loads, for the advice to someone who lacks it."""
    if not shutil.which("dpkg-query"):
        return {}
    libraries = re.findall(r"(\S+) => ", output_of("ldd", program))
    owners = output_of("dpkg-query", "--search", *(f"*/lib/*-linux-gnu/{library}" for library in libraries))
    return {library: package for package, library in re.findall(r"^([^:\s]+):.*/(\S+)$", owners, re.MULTILINE)}


class BuildWithCMake(build_ext):
    def run(self) -> None:
        given = os.environ.get("LOOMSPLIT_BUILD_DIR")
        folder = given or self.build_temp
        if not given:
            configure(Path(folder))
        jobs = os.environ.get("CMAKE_BUILD_PARALLEL_LEVEL") or output_of(ROOT / "tools/jobs").strip()
        self.spawn(["cmake", "--build", folder, "-j", jobs, "--target", "loomsplit", "loomsplit_python"])
        self.spawn(["cmake", "--install", folder, "--component", "wheel", "--strip", "--prefix", self.build_lib])
        native = Path(self.build_lib, "loomsplit_native")
        (native / "libraries.json").write_text(json.dumps(debian_packages(native / "loomsplit"), indent=1))


setup(ext_modules=[Extension("loomsplit._core", [])], cmdclass={"build_ext": BuildWithCMake})
