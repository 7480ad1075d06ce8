"""Runs clang-tidy on every C++ file of a build, and prints each finding once."""

import argparse
import json
import re
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

CLANG_TIDY = "clang-tidy-16"  # Debian's default, 14, can't parse the standard library's ranges.
GCC_ONLY_FLAGS = r" -f(schedule-insns|sched-pressure)"


def findings(build: Path, source: Path) -> list[str]:
    command = [CLANG_TIDY, "--quiet", "-p", str(build), str(source)]
    done = subprocess.run(command, capture_output=True, text=True, timeout=1800)
    if done.returncode == 0:
        return []
    found = re.split(r"^(?=\S+ (?:warning|error): )", done.stdout, flags=re.MULTILINE)
    return [text for text in found if text] or [f"{source}: clang-tidy failed:\n{done.stderr}"]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build", type=Path)
    parser.add_argument("paths", type=Path, nargs="*", default=[Path()], help="only files under these")
    parser.add_argument("--jobs", type=int, default=1)
    options = parser.parse_args()
    build = options.build.resolve()
    commands = re.sub(GCC_ONLY_FLAGS, "", (build / "compile_commands.json").read_text())
    compiled = {Path(entry["file"]) for entry in json.loads(commands)}
    sources = [
        source
        for source in sorted(compiled)
        if not source.is_relative_to(build) and any(source.is_relative_to(path.resolve()) for path in options.paths)
    ]
    with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor(options.jobs) as pool:
        database = Path(folder)
        (database / "compile_commands.json").write_text(commands)
        found = sorted(set().union(*pool.map(lambda source: findings(database, source), sources)))
    print(*found, f"clang-tidy: {len(found)} findings in {len(sources)} files", sep="")
    return 1 if found else 0


if __name__ == "__main__":
    sys.exit(main())
