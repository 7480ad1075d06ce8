import functools

import loomsplit as ls
from bench.catalog import Problem
from bench.reference import digest


class Case:
    """A traced workload, and what one machine makes of it."""

    def __init__(self, problem: Problem):
        fn, self.inputs = problem.build(ls)
        self.graph = ls.trace(fn, **self.inputs)

    @functools.cached_property
    def expected(self):
        return ls.run_local(self.graph, self.inputs)

    def run_and_check(self, cluster, workers):
        """Gives the outputs and the report."""
        run = cluster.submit(self.graph, self.inputs, workers=workers)
        try:
            expected = self.expected
            outputs = run.result(timeout=240)
        finally:
            run.cancel()
        assert digest(outputs) == digest(expected)

        report = run.report()
        for name, loop in report["loops"].items():
            trips = {(each["instances"], each["iterations"], each["digest"]) for each in loop["workers"].values()}
            assert len(trips) == 1, f"workers disagree on the trips of {name}"
            assert loop["max_in_flight"] <= loop["window"]
        return outputs, report
