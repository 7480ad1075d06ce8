"""Runs clang-tidy on every C++ file of a build, and prints each finding once.

A file is skipped if it has passed before, in any clone, with the same headers, flags and checks.
"""

import argparse
import functools
import hashlib
import json
import os
import re
import shlex
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

CLANG_TIDY = "clang-tidy-16"  # Debian's default, 14, can't parse the standard library's ranges.
GCC_ONLY_FLAGS = r" -f(schedule-insns|sched-pressure)"
PASSED = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache")) / "loomsplit-tidy"


@functools.cache
def digest_of(path: Path) -> bytes:
    return hashlib.sha256(path.read_bytes()).digest()


def key_of(source: Path, entry: dict[str, str]) -> str:
    flags = entry["command"].split(" -o ")[0]
    rule = subprocess.run([*shlex.split(flags), "-M", source], cwd=entry["directory"], capture_output=True, text=True)
    headers = [Path(entry["directory"], name) for name in shlex.split(rule.stdout.replace("\\\n", ""))[1:]]
    checks = [path for folder in source.parents if (path := folder / ".clang-tidy").exists()]
    digests = map(digest_of, [source, *headers, *checks, Path(shutil.which(CLANG_TIDY) or CLANG_TIDY)])
    return hashlib.sha256(flags.replace(str(Path.cwd()), "").encode() + b"".join(digests)).hexdigest()


def findings(build: Path, source: Path, entry: dict[str, str]) -> list[str]:
    receipt = PASSED / key_of(source, entry)
    if receipt.exists():
        return []
    command = [CLANG_TIDY, "--quiet", "-p", str(build), str(source)]
    done = subprocess.run(command, capture_output=True, text=True, timeout=1800)
    if done.returncode == 0:
        receipt.touch()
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
    compiled = {Path(entry["file"]): entry for entry in json.loads(commands)}
    sources = [
        source
        for source in sorted(compiled)
        if not source.is_relative_to(build) and any(source.is_relative_to(path.resolve()) for path in options.paths)
    ]
    PASSED.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor(options.jobs) as pool:
        database = Path(folder)
        (database / "compile_commands.json").write_text(commands)
        found = sorted(set().union(*pool.map(lambda source: findings(database, source, compiled[source]), sources)))
    print(*found, f"clang-tidy: {len(found)} findings in {len(sources)} files", sep="")
    return 1 if found else 0


if __name__ == "__main__":
    sys.exit(main())
