"""Checks that each folder of src/ includes only from itself and from the folders before it in CMakeLists.txt."""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent


def findings() -> Iterator[str]:
    order = re.findall(r"foreach\(folder ([^)]*)\)", (ROOT / "CMakeLists.txt").read_text())[0].split()
    for folder in sorted((ROOT / "src").iterdir()):
        if folder.name not in order:
            yield f"src/{folder.name} is not listed in CMakeLists.txt"
            continue
        allowed = order[: order.index(folder.name) + 1]
        for source in sorted([*folder.rglob("*.h"), *folder.rglob("*.cpp")]):
            for number, line in enumerate(source.read_text().splitlines(), 1):
                include = re.match(r'#include "([^/"]+)/', line)
                if include and include[1] not in allowed:
                    yield f"{source.relative_to(ROOT)}:{number}: {folder.name}/ may not include from {include[1]}/"


def main() -> int:
    found = list(findings())
    print(*found, f"includes: {len(found)} findings", sep="\n")
    return 1 if found else 0


if __name__ == "__main__":
    sys.exit(main())
