"""Installs what `make wheel deb` built, outside the checkout, and uses it. `make check-packages` runs this."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]

JOB = """
import sys
import loomsplit as ls
from workloads import tidewell

assert ls.__file__.startswith(sys.prefix) and ls.cluster.find_program().startswith(sys.prefix)
fn, inputs = tidewell(ls, 4, rows=2, columns=16, steps=1)
graph = ls.trace(fn, **inputs)
with ls.LocalCluster(workers=4) as cluster:
    found = cluster.submit(graph, inputs).result()
assert all(found[name].tobytes() == array.tobytes() for name, array in ls.run_local(graph, inputs).items())
"""


def run(*command, code=0, **options):
    options.setdefault("env", {"PATH": "/usr/bin:/bin"})
    done = subprocess.run(command, capture_output=True, text=True, timeout=240, **options)
    assert done.returncode == code, done.stdout + done.stderr
    return done.stdout + done.stderr


@pytest.fixture
def venv(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (wheel,) = ROOT.glob("dist/*.whl")
    run(sys.executable, "-m", "venv", "--system-site-packages", "--without-pip", "venv")
    run("venv/bin/python", "-m", "pip", "install", "--no-index", wheel)
    return tmp_path / "venv"


def test_the_wheel_runs_tidewell_and_has_the_command(venv):
    Path("workloads.py").write_bytes((ROOT / "bench/workloads.py").read_bytes())
    run(venv / "bin/python", "-c", JOB)
    version = run(venv / "bin/python", "-c", "import importlib.metadata as m; print(m.version('loomsplit'))")
    assert run("loomsplit", "--version", env={"PATH": str(venv / "bin")}) == f"loomsplit {version}"
    assert run(venv / "bin/python", "-c", "import loomsplit; print(loomsplit.__version__)") == version


def test_the_wheel_has_the_notices_of_the_libraries_that_it_carries(venv):
    notices = {file.stem: file.read_text() for file in venv.glob("lib/*/*/loomsplit/licenses/*")}
    assert "Permission is hereby granted" in notices["fmt"] and "Redistributions in binary form" in notices["xxhash"]


def test_the_wheel_says_to_install_etcd(venv):
    script = "import loomsplit as ls; ls.LocalCluster(1)"
    assert "install etcd-server" in run(venv / "bin/python", "-c", script, env={"PATH": str(venv / "bin")}, code=1)


@pytest.mark.parametrize("library, package", [("libsleef.so.3", "libsleef3"), ("libmetis.so.5", "libmetis5")])
def test_the_wheel_says_which_library_to_install(venv, library, package):
    """The library is renamed in the installed files. The program needs both, and the binding only the first."""
    for file in [*venv.glob("lib/*/*/loomsplit/_core*.so"), *venv.glob("lib/*/*/loomsplit_native/l*")]:
        file.write_bytes(file.read_bytes().replace(library.encode(), library.upper().encode()))
    assert f"apt install {package}" in run(venv / "bin/loomsplit", "--version", code=1)
    assert f"apt install {package}" in run(venv / "bin/python", "-c", "import loomsplit as l; l.LocalCluster()", code=1)


def test_the_deb_has_a_working_program_its_service_and_its_dependencies(tmp_path):
    (deb,) = ROOT.glob("dist/*.deb")
    run("dpkg-deb", "--raw-extract", deb, tmp_path / "deb")
    files = tmp_path / "deb/usr"
    assert run(files / "bin/loomsplit", "--version").split()[1] == run("dpkg-deb", "--field", deb, "Version").strip()
    assert "ExecStart=/usr/bin/loomsplit node" in (files / "lib/systemd/system/loomsplit.service").read_text()
    run("bash", "-n", files / "share/bash-completion/completions/loomsplit")
    assert (files / "share/zsh/vendor-completions/_loomsplit").read_text().startswith("#compdef")
    for script in ("postinst", "prerm", "postrm"):
        assert os.access(tmp_path / "deb/DEBIAN" / script, os.X_OK)
        run("sh", "-n", tmp_path / "deb/DEBIAN" / script)
    assert all(name in run("dpkg-deb", "--field", deb, "Depends") for name in ("adduser", "libmetis5", "libssl3"))
    assert "etcd-server" in run("dpkg-deb", "--field", deb, "Suggests")
    assert "etcd" not in run("dpkg-deb", "--field", deb, "Depends", "Recommends")
