"""A map in which no row has ended for long can't be told from an endless one."""

from issue_support import has_ended, heavy_issue, reach

import loomsplit as ls


@heavy_issue(300)
def test_map_whose_rows_all_end_late_is_begun_again():
    def program(trips):
        return ls.map(lambda e: ls.while_loop(lambda s: s > 0, lambda s: s - 1, e), ls.arange(1) + trips).sum()

    graph, trips = ls.trace(program, trips=0), 10**8
    with ls.LocalCluster(workers=2) as cluster:
        (probe := cluster.submit(graph, {"trips": trips}, workers=1)).result(60)
        job = cluster.submit(graph, {"trips": int(trips * 60 / probe.status()["executed_seconds"])}, workers=1)
        reach(lambda: job.status()["executed_seconds"] > 4)
        cluster.drain(job.report()["workers"][0])
        reach(lambda: has_ended(job), 200)
        reach(lambda: job.status()["attempts"] <= 2 and job.result() == 0, 1)
        assert job.status()["attempts"] == 1
