"""An environment such as conda's brings other builds of the system's libraries, under the same names."""

import os
import re
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

import loomsplit as ls

JOB = """
import ctypes, sys
for library in sys.argv[1:]:
    ctypes.CDLL(library, ctypes.RTLD_GLOBAL)
import numpy as np
import loomsplit as ls
x = np.linspace(0.1, 9, 99)
print(ls.run_local(ls.trace(ls.tan, x=x), {"x": x}).tobytes().hex())
try:
    ls.read_array("/dev/null")
except ls.Invalid as error:
    print(error)
"""


def libraries_of(file):
    return dict(re.findall(r"(\S+) => (/\S+)", subprocess.check_output(["ldd", file], text=True)))


def make_empty_library(path):
    command = ["cc", "-shared", "-fPIC", f"-Wl,-soname,{path.name}", "-o", path, "-xc", "-"]
    subprocess.run(command, input="", text=True, check=True)


def run_job(*loaded, **variables):
    command = [sys.executable, "-c", JOB, *loaded]
    bits, error = subprocess.check_output(command, text=True, env={**os.environ, **variables}).splitlines()
    x = np.linspace(0.1, 9, 99)
    assert bits == ls.run_local(ls.trace(ls.tan, x=x), {"x": x}).tobytes().hex()
    assert "no line of numbers" in error


@pytest.mark.parametrize("name", ["libxxhash.so.0", "libfmt.so.9"])
def test_the_binding_needs_nothing_of_the_environments(tmp_path, name):
    make_empty_library(tmp_path / name)
    run_job(LD_LIBRARY_PATH=str(tmp_path))
    run_job(tmp_path / name)


@pytest.mark.parametrize("name, version", [("libstdc++.so.6", b"GLIBCXX_3.4.30"), ("libgcc_s.so.1", b"GCC_12.0.0")])
def test_the_binding_loads_beside_the_libraries_of_gcc_11(tmp_path, name, version):
    contents = Path(libraries_of(ls.cluster.find_program())[name]).read_bytes()
    assert version in contents
    (tmp_path / name).write_bytes(contents.replace(version, version.lower()))
    run_job(LD_LIBRARY_PATH=str(tmp_path))


def test_the_binding_calls_no_namesake_of_its_own_functions():
    listed = subprocess.check_output(["nm", "--dynamic", "--defined-only", "-j", ls._core.__file__], text=True)
    assert listed.split() == ["PyInit__core"]


def test_the_program_prefers_the_systems_libraries(tmp_path):
    program = ls.cluster.find_program()
    make_empty_library(tmp_path / "empty.so")
    for name in libraries_of(program):
        (tmp_path / name).symlink_to("empty.so")
    printed = subprocess.check_output([program, "--version"], text=True, env={"LD_LIBRARY_PATH": str(tmp_path)})
    assert printed.split() == ["loomsplit", ls.__version__]
