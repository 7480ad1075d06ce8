"""What an iteration waits for on many machines, in virtual time."""

import json
import subprocess
from pathlib import Path

import numpy as np
import pytest
import scipy.sparse

import loomsplit as ls
from bench.large_job import newton_pass
from bench.wide import trace
from loomsplit.cluster import find_program


def an_iteration(graph, folder, options):
    graph.save(folder / "graph")
    counts = []
    for trips in 4, 14:
        np.savez(folder / "inputs.npz", trips=trips)
        command = [Path(find_program()).with_name("rehearse"), "graph", "inputs.npz", *options.split()]
        counts.append(json.loads(subprocess.run(command, cwd=folder, stdout=subprocess.PIPE, check=True).stdout))
    return {name: (counts[1][name] - counts[0][name]) / 10 for name in counts[0]}


def solving(solver, shape, **options):
    def product(u):
        return ls.shard(2.001 * u - ls.roll(u, 1, 0) - ls.roll(u, -1, 0) + 0 * ls.cumsum(u, axis=1))

    def fn(trips):
        b = ls.random.uniform(ls.random.key(0 * trips), shape)
        return solver(product, b, rtol=0, maxiter=trips, throw=False, **options)[0].sum()

    return ls.trace(fn, trips=1)


@pytest.mark.parametrize("route", ["4 8", "16 16", "1 8"])
def test_halos_that_take_eight_hops_hide_behind_two_sums(route, tmp_path):
    graph = solving(ls.solvers.cg, (256, 3000))
    counts = an_iteration(graph, tmp_path, f"--machines 16 --workers 128 --team 8 --bandwidth 6 --route {route}")
    assert counts["hops"] < 11


@pytest.mark.parametrize("variant", ["single", "pipelined"])
def test_one_sum_carries_the_halos_and_the_control(variant, tmp_path):
    graph = solving(ls.solvers.cg, (1024, 128), variant=variant)
    counts = an_iteration(graph, tmp_path, "--machines 64 --workers 64 --route 16 16")
    assert counts["hops"] < 3.1 and counts["control"] <= 2


@pytest.mark.parametrize(("route", "hops"), [("16 16", 3), ("4 4", 5)])
@pytest.mark.parametrize("is_sparse", [False, True])
def test_classic_cg_waits_for_one_sum_where_forecasts_hold(is_sparse, route, hops, tmp_path):
    """Its two sums would take four hops through a star, and six through hubs."""
    def around(u):
        wide = ls.pad(u, 1)
        return 4.001 * u - (wide[1:-1, :-2] + wide[1:-1, 2:] + wide[:-2, 1:-1] + wide[2:, 1:-1])

    def fn(trips):
        b = ls.random.uniform(ls.random.key(0 * trips), (1 << 19,) if is_sparse else (1024, 512)) - 0.5
        A = scipy.sparse.diags([-1, 2.1, -1], [-9, 0, 9], (b.size, b.size), "csr") if is_sparse else around
        return ls.solvers.cg(A, b, rtol=0, maxiter=trips, throw=False)[0].sum()

    assert an_iteration(ls.trace(fn, trips=1), tmp_path, f"--machines 16 --workers 16 --route {route}")["hops"] < hops


def test_a_wide_star_gets_a_forecast_since_its_predicates_share_a_packet(tmp_path):
    graph = ls.trace(lambda trips: newton_pass(1024, 1024)(trips), trips=1)
    assert an_iteration(graph, tmp_path, "--machines 64 --workers 64 --route 64 64")["hops"] < 3


def test_a_forecasts_control_follows_its_sums_and_keeps_off_the_halos_links(tmp_path):
    options = "--machines 16 --workers 16 --bandwidth 50 --route 4 4"
    counts = an_iteration(trace("implicit_heat", 160**3), tmp_path, options)
    assert counts["hops"] < 6.5 and counts["control"] < 2


def test_workers_with_nothing_for_each_other_send_no_packets(tmp_path):
    def fn(trips):
        n = 1 << 16
        shift = ls.fori_loop(0, trips, lambda i, shift: shift + i, 1)  # Only the run can tell.
        at = (ls.arange(n) + shift) % n
        return ls.fori_loop(0, trips, lambda _, x: ls.sin(x.at[at].add(x)), ls.ones(n)).sum()

    counts = an_iteration(ls.trace(fn, trips=1), tmp_path, "--machines 32 --workers 32 --spare-bytes 3000")
    assert counts["data"] == 32


def test_the_corners_of_a_cell_share_the_packets_that_go_from_all_to_all(tmp_path):
    def fn(trips):
        def step(i, x):
            cell = (ls.arange(n) + 100 * x).astype(np.int64)
            places = [(cell + corner) % n for corner in range(8)]
            for at in places:
                x = x.at[at].add(0.125)
            return ls.sin(sum(x[at] for at in places)) ** 2

        return ls.fori_loop(0, trips, step, ls.random.uniform(ls.random.key(trips), (n,))).sum()

    n = 1 << 16
    counts = an_iteration(ls.trace(fn, trips=1), tmp_path, "--machines 32 --workers 32 --spare-bytes 3000")
    assert counts["data"] < 6 * 32 * 31  # Sixteen exchanges.


@pytest.mark.parametrize("both_ends", [False, True])
def test_an_edge_between_machines_carries_one_number_an_iteration(both_ends, tmp_path):
    def fn(trips):
        shift = ls.fori_loop(0, trips, lambda i, shift: shift + i, n // 4)
        target, weight = (ls.arange(n) + shift) % n, ls.random.uniform(ls.random.key(trips), (n,))

        def step(_, x):
            return ls.shard(ls.segment_sum(weight * ls.abs(x - (x[target] if both_ends else 1)), target, n))

        return ls.fori_loop(0, trips, step, weight).sum()

    n = 1 << 18
    graph = ls.trace(fn, trips=1)
    counts = an_iteration(graph, tmp_path, "--machines 8 --workers 8 --spare-bytes 300000 --bandwidth 2")
    assert counts["hops"] == pytest.approx(8 * n / 8 / 2000, rel=0.1)
