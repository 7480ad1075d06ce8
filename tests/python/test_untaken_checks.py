"""What is worked out before a loop or branch fails only a run that gets to where it is used."""

import numpy as np
import pytest
import scipy.sparse

import loomsplit as ls

FULL, EYE, ONES = scipy.sparse.csr_matrix([[4.0, 1], [2, 3]]), scipy.sparse.identity(2, format="csr"), np.ones(2)
UPPER = scipy.sparse.csr_matrix(([4.0, 1, 0, 3], FULL.indices, FULL.indptr))
LONG = scipy.sparse.identity(20_000, format="lil")
CROWDED = scipy.sparse.csr_matrix((np.ones(20_000), (np.arange(20_000) % 100, np.arange(20_000))), LONG.shape)


def of_arrays(use):
    return lambda indptr, indices: use(ls.csr_matrix((ls.ones(2), indices, indptr), (2, 2))).sum()


SOUND = {"indptr": np.arange(3), "indices": np.arange(2)}
MALFORMED = {"out of range": {"indices": np.array([0, 7])}, "indptr must": {"indptr": np.array([0, 9, 2])}}
USES = {
    "diagonal": lambda A: A.diagonal(), "dense": lambda A: A.toarray(), "sums": lambda A: abs(A).sum(0),
    "transpose": lambda A: A.T.tocsr() @ ONES, "ilu": lambda A: ls.solvers.ilu(A, blocks=2)(ONES),
    "triangle": lambda A: ls.solve_triangular(A, ONES), "sum": lambda A: (A + EYE) @ ONES,
}

# What is computed, inputs with which it works, inputs with which it fails, and why.
CASES = {
    "triangle": (lambda A: ls.solve_triangular(A, ONES).sum(), {"A": UPPER}, {"A": FULL},
                 "isn't triangular"),
    "entries": (lambda A, B: (A + B).data.max(), {"A": EYE, "B": EYE}, {"A": EYE, "B": EYE[::-1]}, "entries of a sum"),
    "order": (lambda order: ls.linalg.lu_solve((np.eye(2), order), ONES).sum(), {"order": np.array([1, 0])},
              {"order": np.array([1, 1])}, "list of swaps"),
    "blocks": (lambda A: ls.solvers.ssor(A, blocks=4)(ls.ones(20_000)).sum(), {"A": LONG.tocsr()}, {"A": CROWDED},
               "a block has over"),
    **{f"{name}, {cause}": (of_arrays(use), SOUND, SOUND | bad, cause)
       for name, use in USES.items() for cause, bad in MALFORMED.items()},
}
PLACES = {
    "arm": lambda use, n: ls.cond(n > 0, use, lambda: -1.0),
    "loop": lambda use, n: ls.fori_loop(0, n, lambda i, _: use(), -1.0),
    "second arm": lambda use, n: ls.cond(n < 0, use, lambda: ls.cond(n > 0, use, lambda: -1.0)),
    "after an arm": lambda use, n: ls.cond(n < 0, use, lambda: 0.0) + ls.fori_loop(0, n, lambda i, _: use(), -1.0),
}


@pytest.mark.parametrize("place", PLACES)
@pytest.mark.parametrize("case", CASES)
def test_a_check_fails_only_where_it_is_reached(case, place, cluster):
    compute, good, bad, cause = CASES[case]
    graph = ls.trace(lambda n, given: PLACES[place](lambda: compute(**given), n), n=0, given=good)
    assert ls.run_local(graph, {"n": 2, "given": good}) == ls.run_local(ls.trace(compute, **good), good)
    assert ls.run_local(graph, {"n": 0, "given": bad}) == cluster.submit(graph, {"n": 0, "given": bad}).result() == -1
    with pytest.raises(ls.RunFailed, match=cause):
        ls.run_local(graph, {"n": 2, "given": bad})


def test_a_check_that_has_passed_isnt_made_again_in_a_loop():
    def entries(A, B, count):
        return ls.fori_loop(0, count, lambda i, x: x + (A + B).data.max(), (A + B).data.min())

    assert str(ls.trace(entries, A=EYE, B=EYE, count=3)).count("has another number") == 1


def test_a_negative_power_of_integers_fails_only_where_it_is_taken():
    def fn(A, p, is_taken):
        return ls.cond(is_taken, lambda: A.power(p) @ ONES, lambda: ls.ones(2))

    inputs = {"A": FULL.astype(int), "p": -1, "is_taken": False}
    graph = ls.trace(fn, **inputs)
    assert ls.run_local(graph, inputs).tolist() == [1, 1]
    assert ls.run_local(graph, {**inputs, "p": 2, "is_taken": True}).tolist() == [17, 13]
    with pytest.raises(ls.RunFailed, match="negative power"):
        ls.run_local(graph, {**inputs, "is_taken": True})


@pytest.mark.parametrize("use", USES)
def test_a_condition_and_its_body_may_both_use_a_carried_pattern(use):
    def fn(indptr, indices):
        def total(state):
            return of_arrays(USES[use])(indptr, state[0])

        return ls.while_loop(lambda s: s[1] < 3 * total(s), lambda s: (s[0], s[1] + total(s)), (indices, 0.0))[1]

    once = ls.run_local(ls.trace(of_arrays(USES[use]), **SOUND), SOUND)
    assert ls.run_local(ls.trace(fn, **SOUND), SOUND) == 3 * once
