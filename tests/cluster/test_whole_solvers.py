"""The solvers of `bench.whole`, at their small scale."""

import pytest

import loomsplit as ls
from bench.reference import digest
from bench.whole.__main__ import SOLVERS, main


@pytest.mark.parametrize("name", SOLVERS)
def test_answers_are_right_and_have_the_bits_of_a_local_run(cluster, name, capsys):
    assert main([name, "--scale", "small", "--widths", "1,3", "--url", cluster.url]) == 0, capsys.readouterr().out
    fn, inputs, _ = SOLVERS[name](ls, "small", 0)
    bits = digest(ls.run_local(ls.trace(fn, **inputs), inputs))
    assert capsys.readouterr().out.count(f"bits {bits[:6]}") == 2
