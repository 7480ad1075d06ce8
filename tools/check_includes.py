"""Checks that each folder of src/, and of the scheduler, includes only from itself and from the folders before it."""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
SCHEDULER = ["records", "fleet", "plans", "checkpoints", "placement", "runs", "queue"]


def findings(prefix: str, order: list[str]) -> Iterator[str]:
    """Files that lie beside the folders come after them all."""
    for folder in sorted(filter(Path.is_dir, (ROOT / "src" / prefix).iterdir())):
        if folder.name not in order:
            yield f"{folder.relative_to(ROOT)} is not among {', '.join(order)}"
            continue
        allowed = order[: order.index(folder.name) + 1]
        for source in sorted([*folder.rglob("*.h"), *folder.rglob("*.cpp")]):
            for number, line in enumerate(source.read_text().splitlines(), 1):
                include = re.match(f'#include "{prefix}([^/"]+){"" if prefix else "/"}', line)
                if include and include[1] not in allowed:
                    yield f"{source.relative_to(ROOT)}:{number}: {folder.name}/ may not include {include[1]}"


def main() -> int:
    libraries = re.findall(r"foreach\(folder ([^)]*)\)", (ROOT / "CMakeLists.txt").read_text())[0].split()
    found = [*findings("", libraries), *findings("coordinator/scheduler/", SCHEDULER)]
    print(*found, f"includes: {len(found)} findings", sep="\n")
    return 1 if found else 0


if __name__ == "__main__":
    sys.exit(main())
