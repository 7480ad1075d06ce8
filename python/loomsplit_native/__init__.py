"""The program that a wheel carries. This is apart from `loomsplit`, so that a command needn't wait for NumPy."""

import os
import signal
import sys

FOLDER = os.path.dirname(__file__)
PROGRAM = os.path.join(FOLDER, "loomsplit")


def advice_on_libraries() -> str | None:
    """What to install, if the program lacks shared libraries. The binding uses some of the same."""
    import subprocess

    if not os.path.exists(PROGRAM):
        return None
    # With this variable the loader lists the libraries and stops, as for `ldd`.
    listed = subprocess.run([PROGRAM], env={**os.environ, "LD_TRACE_LOADED_OBJECTS": "1"}, capture_output=True).stdout
    missing = sorted({line.split()[0] for line in os.fsdecode(listed).splitlines() if line.endswith("=> not found")})
    if not missing:
        return None

    import json

    with open(os.path.join(FOLDER, "libraries.json")) as file:
        owners = json.load(file)
    advice = f"Loomsplit needs shared libraries that this machine lacks: {', '.join(missing)}."
    if packages := sorted({owners[library] for library in missing if library in owners}):
        advice += f" On Debian, run:\n  sudo apt install {' '.join(packages)}"
    return advice


def main() -> None:
    """The command `loomsplit`."""
    if advice := advice_on_libraries():
        sys.exit(advice)
    # Python ignores these, and the program would inherit that.
    for number in (signal.SIGPIPE, signal.SIGXFSZ):
        signal.signal(number, signal.SIG_DFL)
    os.execv(PROGRAM, ["loomsplit", *sys.argv[1:]])
