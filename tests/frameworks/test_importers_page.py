"""The examples of docs/researchers/frameworks.md."""

import re
from pathlib import Path

import pytest

PAGE = Path(__file__).resolve().parents[2] / "docs/researchers/frameworks.md"


@pytest.mark.parametrize("framework", ["jax", "tensorflow", "torch"])
def test_the_example_prints_what_its_comment_says(framework, capsys):
    pytest.importorskip(framework)
    [code] = [code for code in re.findall(r"(?ms)^```python\n(.*?)^```", PAGE.read_text()) if framework in code]
    exec(code, {})
    assert capsys.readouterr().out == code.rpartition("# ")[2]
