"""Each solver gives (iterations, x). `go(k, rr)` says whether to carry on. Preconditioning is from the right."""

from collections.abc import Callable
from typing import Any

import loomsplit as ls

Array = Any
Map = Callable[[Array], Array]
Go = Callable[[Array, Array], Array]
Arnoldi = Callable[[Array], tuple[Array, Map]]  # Gives the Hessenberg matrix, and a way to combine the basis.
RESTART = 30


def _asks(go: Go) -> Callable[[Any], Array]:
    """Each solver's state starts with the count of iterations and the squared residual."""
    return lambda state: go(state[0], state[1])


def cg(A: Array, M: Map, b: Array, go: Go) -> tuple[Array, Array]:
    def step(state: Any) -> Any:
        k, _, rz, x, r, p = state
        q = A @ p
        alpha = rz / (p @ q)
        x, r = x + alpha * p, r - alpha * q
        z = M(r)
        rz_new = r @ z
        return k + 1, r @ r, rz_new, x, r, z + rz_new / rz * p

    state: Any = ls.while_loop(_asks(go), step, (0, b @ b, b @ M(b), ls.zeros_like(b), b, M(b)))
    return state[0], state[3]


def bicgstab(A: Array, M: Map, b: Array, go: Go) -> tuple[Array, Array]:
    def step(state: Any) -> Any:
        k, _, rho, x, r, p = state
        y = M(p)
        v = A @ y
        alpha = rho / (b @ v)
        s = r - alpha * v
        z = M(s)
        t = A @ z
        omega = (t @ s) / (t @ t)
        r = s - omega * t
        rho_new = b @ r
        p = r + rho_new / rho * alpha / omega * (p - omega * v)
        return k + 1, r @ r, rho_new, x + alpha * y + omega * z, r, p

    state: Any = ls.while_loop(_asks(go), step, (0, b @ b, b @ b, ls.zeros_like(b), b, b))
    return state[0], state[3]


def _restarted(A: Array, M: Map, b: Array, go: Go, arnoldi: Arnoldi) -> tuple[Array, Array]:
    """GMRES in whole cycles. The small problem goes by its normal equations."""

    def cycle(state: Any) -> Any:
        k, rr, x, r = state
        H, combine = arnoldi(r / ls.sqrt(rr))
        x = x + M(combine(ls.solve(H.T @ H, H[0] * ls.sqrt(rr))))
        r = b - A @ x
        return k + RESTART, r @ r, x, r

    state: Any = ls.while_loop(_asks(go), cycle, (0, b @ b, ls.zeros_like(b), b))
    return state[0], state[2]


def gmres(A: Array, M: Map, b: Array, go: Go) -> tuple[Array, Array]:
    """As one writes it in JAX: an inner loop, whose every step reads the whole basis, zeros too."""

    def step(j: Array, state: Any) -> Any:
        V, H, v = state
        w = A @ M(v)
        h = V @ w
        w = w - h @ V
        size = ls.norm(w)
        return V.at[j + 1].set(w / size), H.at[:, j].set(h.at[j + 1].set(size)), w / size

    def arnoldi(v: Array) -> tuple[Array, Map]:
        V = ls.stack([v] + RESTART * [ls.zeros_like(v)])
        V, H, _ = ls.fori_loop(0, RESTART, step, (V, ls.zeros((RESTART + 1, RESTART)), v))
        return H, lambda y: y @ V[:RESTART]

    return _restarted(A, M, b, go, arnoldi)


def gmres_unrolled(A: Array, M: Map, b: Array, go: Go) -> tuple[Array, Array]:
    """The cycle unrolled in Python, so that step j reads only j vectors, as PETSc's does."""

    def arnoldi(v: Array) -> tuple[Array, Map]:
        V, columns = [v], []

        def combine(y: Array) -> Array:
            return sum(y[i] * V[i] for i in range(len(y)))

        for j in range(RESTART):
            w = A @ M(V[j])
            h = [u @ w for u in V]
            w = w - combine(h)
            size = ls.norm(w)
            V.append(w / size)
            columns.append(ls.pad(ls.stack(h + [size]), (0, RESTART - 1 - j)))
        return ls.stack(columns, axis=1), combine

    return _restarted(A, M, b, go, arnoldi)


SOLVERS = {"cg": cg, "bicgstab": bicgstab, "gmres": gmres, "gmres-unrolled": gmres_unrolled}
