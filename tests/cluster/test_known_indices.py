"""What crosses between machines where indices are known."""

import numpy as np
import pytest
import scipy.sparse
from traffic import explain

import loomsplit as ls

N = 1 << 18


def busiest_link(step, x, folder, **arrays):
    """Its bytes in an iteration, on 4 machines of 8 workers."""
    inputs = {"x": x, **arrays}
    graph = ls.trace(lambda x, **rest: {"x": ls.fori_loop(0, 50, lambda i, x: step(x, **rest), x)}, **inputs)
    plan = explain(graph, inputs, 32, folder, "--machines", "4", "--cores", "8", "--bandwidth", "10000")
    (loop,) = plan["loops"]
    assert len(loop["participants"]) == 32
    return loop["link_bytes_per_iteration"]


def anywhere(count, places):
    return np.random.default_rng(count).integers(0, places, count, np.int32)


def test_a_machine_sends_one_minimum_for_a_place(tmp_path):
    sources, targets = np.sort(anywhere(16 * N, N)), anywhere(16 * N, N)
    sent = busiest_link(lambda x, a, b: x.at[b].min(x[a] + 1), np.zeros(N), tmp_path, a=sources, b=targets)
    assert sent < 8 * N


def test_outer_products_are_made_by_their_owners(tmp_path):
    def step(x, a, b):
        rows = x[a]
        return ls.segment_sum(rows[:, :, None] * rows[:, None, :], b, len(x)).sum(axis=1)

    x = np.zeros((N // 8, 8))
    assert busiest_link(step, x, tmp_path, a=anywhere(4 * N, len(x)), b=anywhere(4 * N + 1, len(x))[1:]) < x.nbytes


def test_machines_share_the_popular_columns(tmp_path):
    own = np.repeat(np.arange(N), 15).reshape(N, 15) // 16 * 16 + np.arange(15)
    columns = np.c_[anywhere(N, 1000), own]
    links = scipy.sparse.csr_matrix((np.ones(columns.size), columns.ravel(), np.arange(N + 1) * 16), (N, N))
    assert busiest_link(lambda x, A: A.T @ x, np.zeros(N), tmp_path, A=links) < 0.3 * 8 * N


def test_one_place_with_nearly_all_the_terms_gets_them_in_rounds(tmp_path):
    inputs = {"x": np.broadcast_to(0.0, 16 * N), "at": anywhere(16 * N, 16 * N) * (np.arange(16 * N) % 16 == 0)}
    graph = ls.trace(lambda x, at: {"x": ls.fori_loop(0, 50, lambda i, x: x.at[at].add(ls.sin(x)), x)}, **inputs)
    plan = explain(graph, inputs, 128, tmp_path, "--memory", "64MiB")
    assert not plan["placement"]["gathers"]
    assert max(worker["array_bytes"] for worker in plan["workers"]) < inputs["x"].nbytes / 2


@pytest.mark.parametrize("neighbours, is_gather", [(3, False), (20, True)])
def test_picked_rows_are_a_gather_once_they_are_many_shares(tmp_path, neighbours, is_gather):
    inputs = {"x": np.zeros(N), "at": anywhere(N * neighbours, N).reshape(N, neighbours)}
    graph = ls.trace(lambda x, at: {"x": ls.fori_loop(0, 50, lambda i, x: x[at].sum(1), x)}, **inputs)
    assert bool(explain(graph, inputs, 64, tmp_path)["placement"]["gathers"]) == is_gather
