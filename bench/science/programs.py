"""The programs, in the form of bench/whole/form.py. "full" suits 8 cores, and "large" about 512."""

from typing import Any

import numpy as np
import scipy.ndimage
import scipy.sparse as sp

from ..whole.form import Array, Outputs, Program, Solver, State, near, pick


def smooth_noise(rng: np.random.Generator, shape: Any, width: Any) -> Array:
    field = scipy.ndimage.gaussian_filter(rng.normal(size=shape), width, mode="wrap")
    return field / field.std()


def aquifer(m: int, seed: int) -> State:
    """m^3 flat cells of log-normal permeability, drained at one side.

    Gives the matrix of transmissibilities, whose diagonal is stored and zero, the drain's ones, and the source.
    """
    k = np.exp(2 * smooth_noise(np.random.default_rng(seed), (m, m, m), (3, 3, 1.5)))
    rows = np.zeros((m, m, m, 7))
    for axis, stretch in enumerate((1.0, 1.0, 10.0)):
        face = stretch * 2 / (1 / k + 1 / np.roll(k, -1, axis))
        np.moveaxis(face, axis, 0)[-1] = 0
        rows[..., axis], rows[..., 6 - axis] = np.roll(face, 1, axis), face
    offsets, rows = np.array([-m * m, -m, -1, 0, 1, m, m * m], np.int32), rows.reshape(-1, 7)
    is_stored, columns = (rows > 0) | (offsets == 0), np.arange(m**3, dtype=np.int32)[:, None] + offsets
    T = sp.csr_matrix((rows[is_stored], columns[is_stored], np.r_[0, is_stored.sum(1).cumsum()]))
    drain = np.zeros((m, m, m))
    drain[0] = 2 * k[0]
    x = (np.arange(m) + 0.5) / m - 0.5
    source = 250 / m**2 * np.exp(-30 * ((x[:, None, None] - 0.2) ** 2 + x[:, None] ** 2 + x**2))
    return T, drain.ravel(), source.ravel()


AQUIFER = {"small": (16, 2), "full": (100, 2), "large": (320, 2)}  # cells along a side, time steps


def aquifer_residual(T: Any, drain: Array, source: Array, storage: float, u: Array, old: Array) -> Array:
    a = 1 + u * u
    ones = T @ np.ones(len(u))
    return storage * (u - old) + drain * u - source + 0.5 * (a * u * ones - a * (T @ u) + u * (T @ a) - T @ (a * u))


def aquifer_newton(xp: Any, scale: str, seed: int) -> Program:
    """u_t = div(k (1 + u^2) grad u) + f by finite volumes: backward Euler, Newton, BiCGStab and algebraic multigrid."""
    m, steps = AQUIFER[scale]
    T, drain, source = aquifer(m, seed)
    n, storage = m**3, 5 / m**2

    def fn(T: Any, drain: Array, source: Array) -> Outputs:
        row, col, ones, goal = T.row, T.col, T @ xp.ones(n), 1e-8 * xp.linalg.norm(source)
        is_diagonal = row == col

        def jacobian(u: Array) -> Any:
            diagonal = storage + drain + (1 + 1.5 * u * u) * ones + 0.5 * (T @ (u * u)) - u * (T @ u)
            ui, uj = u[row], u[col]
            beside = T.data * (uj * (ui - 1.5 * uj) - 1 - 0.5 * ui * ui)
            return T.with_data(xp.where(is_diagonal, diagonal[row], beside))

        multigrid = xp.solvers.amg(jacobian(xp.zeros(n)))

        def advance(i: Array, state: State) -> State:
            newtons, krylovs, _, old = state

            def newton(state: State) -> State:
                k, its, u, r = state
                J = jacobian(u)
                du, info = xp.solvers.bicgstab(J, -r, rtol=1e-4, maxiter=2000, M=multigrid.update(J))
                return k + 1, its + info.iterations, u + du, aquifer_residual(T, drain, source, storage, u + du, old)

            start = 0, krylovs, old, aquifer_residual(T, drain, source, storage, old, old)
            k, krylovs, u, _ = xp.while_loop(lambda s: (xp.linalg.norm(s[3]) > goal) & (s[0] < 20), newton, start)
            return newtons + k, krylovs, old, u

        newtons, krylovs, old, u = xp.fori_loop(0, steps, advance, (0, 0, xp.zeros(n), xp.zeros(n)))
        return {"u": u, "previous": old, "newton": newtons, "krylov": krylovs}

    def check(out: Outputs) -> None:
        u, old = np.asarray(out["u"]), np.asarray(out["previous"])
        left = np.linalg.norm(aquifer_residual(T, drain, source, storage, u, old)) / np.linalg.norm(source)
        assert left < 2e-8 and old.max() > 0.1, f"residual {left:.3g}"

    return fn, {"T": T, "drain": drain, "source": source}, check


def spectral_flow(xp: Any, scale: str, seed: int) -> Program:
    """Navier-Stokes in a periodic cube, pseudo-spectral with the 2/3 rule and Heun's method: 18 3-D FFTs a step."""
    n, steps = pick(scale, (32, 4), (128, 10), (512, 10))
    nu, dt = 1 / 1600, 0.002
    amplitude = np.random.default_rng(seed).uniform(0.8, 1.2)

    def start(n: int) -> Array:
        x = np.arange(n) * 2 * np.pi / n
        s, c = np.sin(x), np.cos(x)
        return amplitude * np.stack([s[:, None, None] * c[:, None] * c, -c[:, None, None] * s[:, None] * c,
                                     np.zeros((n, n, n))])

    def forward(u: Array) -> Array:
        return xp.fft.rfftn(u, axes=(1, 2, 3))

    def inverse(v: Array) -> Array:
        return xp.fft.irfftn(v, axes=(1, 2, 3))

    def fn(u: Array) -> Outputs:
        whole = xp.fft.fftfreq(n, 1 / n)
        k = xp.stack(xp.meshgrid(whole, whole, xp.fft.rfftfreq(n, 1 / n), indexing="ij"))
        k2, kept = (k * k).sum(0), (abs(k) < n / 3).all(0)

        def rate(v: Array) -> Array:
            f = xp.where(kept, forward(xp.cross(inverse(v), inverse(1j * xp.cross(k, v, axis=0)), axis=0)), 0)
            return f - k * ((k * f).sum(0) * (1 / xp.maximum(k2, 1))) - nu * k2 * v

        def step(i: Array, v: Array) -> Array:
            guess = v + dt * rate(v)
            return 0.5 * (v + guess + dt * rate(guess))

        return {"u": inverse(xp.fori_loop(0, steps, step, forward(u)))}

    def check(out: Outputs) -> None:  # so early, 32^3 points resolve the flow; here in advective form
        w = np.fft.fftfreq(32, 1 / 32)
        k = np.stack(np.meshgrid(w, w, w, indexing="ij"))
        k2 = (k * k).sum(0)

        def rate(v: Array) -> Array:
            u, grad = (np.fft.ifftn(a, axes=(-3, -2, -1)).real for a in (v, 1j * k[:, None] * v))
            f = -np.fft.fftn((u[:, None] * grad).sum(0), axes=(1, 2, 3))
            return f - k * (k * f).sum(0) / np.maximum(k2, 1) - nu * k2 * v

        v = np.fft.fftn(start(32), axes=(1, 2, 3))
        for _ in range(steps):
            first = rate(v)
            v = v + 0.5 * dt * (first + rate(v + dt * first))
        every = n // 32
        near(np.asarray(out["u"])[:, ::every, ::every, ::every] - start(32),
             np.fft.ifftn(v, axes=(1, 2, 3)).real - start(32), 1e-8, "change of u")

    return fn, {"u": start(n)}, check


def eigenpairs(xp: Any, scale: str, seed: int) -> Program:
    """The lowest states of a 3-D Schroedinger operator."""
    m, wanted = pick(scale, (14, 16), (40, 96), (128, 192))
    rng = np.random.default_rng(seed)
    kinetic = sp.diags([-1.0, 2.0, -1.0], [-1, 0, 1], (m, m))
    lines = [kinetic + sp.diags(0.1 * smooth_noise(rng, m, 2) + 0.3) for _ in range(3)]
    H = sp.kronsum(sp.kronsum(lines[0], lines[1]), lines[2], format="csr")

    def fn(H: Any, X: Array) -> Outputs:
        values, vectors, info = xp.solvers.lobpcg(H, X, tol=1e-6, largest=False, return_info=True)
        return {"values": values, "ground": vectors[:, 0], "iterations": info.iterations}

    def check(out: Outputs) -> None:  # the potential separates, so the spectrum is known
        a, b, c = (np.linalg.eigvalsh(line.toarray()) for line in lines)
        exact = np.sort((a[:, None, None] + b[:, None] + c).ravel())[:wanted]
        near(out["values"], exact, 1e-8, "eigenvalues")
        x = np.asarray(out["ground"])
        assert abs(x @ x - 1) < 1e-8 and np.linalg.norm(H @ x - exact[0] * x) < 2e-6

    return fn, {"H": H, "X": rng.normal(size=(m**3, wanted))}, check


def gaussian_process(xp: Any, scale: str, seed: int) -> Program:
    """Exact regression with a Matern kernel: one Cholesky factor gives the weights, the evidence and the variances."""
    n, tests = pick(scale, (500, 20), (6_000, 200), (60_000, 2_000))
    noise = 0.01
    rng = np.random.default_rng(seed)
    x, new = rng.random((n, 3)), rng.random((tests, 3))
    y = np.sin(6 * x[:, 0]) * np.cos(4 * x[:, 1]) + x[:, 2] + 0.1 * rng.normal(size=n)

    def kernel(xp: Any, a: Array, b: Array) -> Array:
        r = 5 * xp.sqrt(sum((a[:, None, d] - b[:, d]) ** 2 for d in range(3)))
        return (1 + r) * xp.exp(-r)

    def fn(x: Array, y: Array, new: Array) -> Outputs:
        L = xp.linalg.cholesky(kernel(xp, x, x) + noise * xp.eye(n))
        z, V = xp.solve_triangular(L, y, lower=True), xp.solve_triangular(L, kernel(xp, x, new), lower=True)
        return {"weights": xp.solve_triangular(L.T, z), "mean": z @ V, "variance": 1 - (V * V).sum(axis=0),
                "evidence": -0.5 * z @ z - xp.log(xp.diagonal(L)).sum()}

    def check(out: Outputs) -> None:
        w, variance = np.asarray(out["weights"]), np.asarray(out["variance"])
        fitted = np.concatenate([kernel(np, part, x) @ w for part in np.array_split(x, 1 + n // 200)])
        near(fitted + noise * w, y, 1e-8, "residual")
        near(out["mean"], kernel(np, new, x) @ w, 1e-8, "mean")
        close = x[np.argsort(((x - new[0]) ** 2).sum(1))[:500]]           # fewer points can only know less
        k = kernel(np, close, new[:1])[:, 0]
        bound = 1 - k @ np.linalg.solve(kernel(np, close, close) + noise * np.eye(500), k)
        assert variance.min() > 0 and 0.8 * bound < variance[0] <= bound + 1e-9

    return fn, {"x": x, "y": y, "new": new}, check


def symmetric_eigenvalues(xp: Any, scale: str, seed: int) -> Program:
    """`eigh` of one matrix, or of one for each core."""
    a = np.random.default_rng(seed).normal(size=pick(scale, (64, 64), (512, 512), (512, 512, 512)))
    a = a + a.swapaxes(-1, -2)

    def check(out: Outputs) -> None:
        near(a @ out["eigenvectors"], out["eigenvectors"] * out["eigenvalues"][..., None, :], 1e-12, "eigenvectors")
        near(out["eigenvalues"], np.linalg.eigvalsh(a), 1e-12, "eigenvalues")

    return lambda a: dict(xp.linalg.eigh(a)._asdict()), {"a": a}, check


def tall_qr(xp: Any, scale: str, seed: int) -> Program:
    a = np.random.default_rng(seed).normal(size=pick(scale, (5_000, 8), (100_000, 64), (6_400_000, 64)))

    def check(out: Outputs) -> None:
        near(out["Q"] @ np.triu(out["R"]), a, 1e-13, "product")
        near(out["Q"].T @ out["Q"], np.eye(a.shape[1]), 1e-13, "Gram matrix")

    return lambda a: dict(xp.linalg.qr(a)._asdict()), {"a": a}, check


def ignition(xp: Any, scale: str, seed: int) -> Program:
    """Reaction and diffusion by splitting. Each cell burns with its own step size, at a rate from an uneven table.

    Most cells take one substep, and those of a few hot spots hundreds.
    """
    m, steps = pick(scale, (16, 3), (96, 4), (384, 4))
    start = 1 + 0.6 * np.clip(smooth_noise(np.random.default_rng(seed), (m, m, m), 2) - 2, 0, 2.3)
    knots = 0.5 + 3 * np.linspace(0, 1, 400) ** 1.5
    rates, dt, heat, most = 2e5 * np.exp(-16 / knots), 0.05, 1.0, 0.005

    def diffuse(xp: Any, a: Array) -> Array:
        return a + 0.05 * sum(xp.roll(a, 1, d) + xp.roll(a, -1, d) - 2 * a for d in range(3))

    def fn(T: Array, knots: Array, rates: Array) -> Outputs:
        def burn(state: State) -> State:
            left, T, fuel = state
            r = xp.interp(T, knots, rates)
            h = xp.minimum(left, most / (r * fuel + 1e-30))
            burnt = fuel * r * h / (1 + r * h)
            return left - h, T + heat * burnt, fuel - burnt

        def cell(T: Array, fuel: Array) -> Any:
            return xp.while_loop(lambda state: state[0] > 0, burn, (dt, T, fuel))[1:]

        def step(i: Array, state: State) -> State:
            return tuple(diffuse(xp, a.reshape(T.shape)) for a in xp.map(cell, *(a.ravel() for a in state)))

        return dict(zip(("T", "fuel"), xp.fori_loop(0, steps, step, (T, xp.ones_like(T)))))

    def check(out: Outputs) -> None:
        T, fuel = start.copy(), np.ones_like(start)
        for _ in range(steps):
            t, f, left, live = T.reshape(-1), fuel.reshape(-1), np.full(T.size, dt), np.arange(T.size)
            while len(live):
                r = np.interp(t[live], knots, rates)
                h = np.minimum(left[live], most / (r * f[live] + 1e-30))
                burnt = f[live] * r * h / (1 + r * h)
                t[live], f[live], left[live] = t[live] + heat * burnt, f[live] - burnt, left[live] - h
                live = live[left[live] > 0]
            T, fuel = diffuse(np, T), diffuse(np, fuel)
        near(out["T"], T, 1e-8, "temperature")
        near(out["fuel"], fuel, 1e-8, "fuel")

    return fn, {"T": start, "knots": knots, "rates": rates}, check


SCIENCE: dict[str, Solver] = {f.__name__: f for f in (
    aquifer_newton, spectral_flow, eigenpairs, gaussian_process, symmetric_eigenvalues, tall_qr, ignition)}
