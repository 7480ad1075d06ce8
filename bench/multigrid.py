"""Solves Poisson's equation on a cube by `cg` with `amg`, at each width. All widths must print the same digest."""

import argparse
import hashlib

import numpy as np
import scipy.sparse as sp

import loomsplit as ls


def poisson(side: int) -> sp.csr_array:
    """Built a plane at a time, so that it needs little more memory than it takes."""
    line, plane = sp.diags([-1.0, 2.0, -1.0], [-1, 0, 1], (side, side)), side * side
    one, own = sp.eye(plane), sp.kronsum(line, line) + 2 * sp.eye(plane)
    first, inner, last = (sp.hstack(parts, "csr") for parts in ([own, -one], [-one, own, -one], [-one, own]))
    planes = [first, *[inner] * (side - 2), last]
    indices = np.concatenate([each.indices + max(z - 1, 0) * plane for z, each in enumerate(planes)])
    lengths = np.concatenate([[0], *(np.diff(each.indptr) for each in planes)])
    return sp.csr_array((np.concatenate([each.data for each in planes]), indices, lengths.cumsum(dtype=np.int32)))


def solve(A: ls.SparseMatrix) -> dict[str, ls.Array]:
    x, info = ls.solvers.cg(A, ls.ones(A.shape[0]), rtol=1e-8, M=ls.solvers.amg(A))
    return {"sample": x[::997], "sum": x.sum(), "residual": info.residual, "iterations": info.iterations}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--side", type=int, default=100)
    parser.add_argument("--widths", default="1,4")
    parser.add_argument("--url", help="of a cluster; without it, a local one is started, whose workers share no memory")
    arguments = parser.parse_args()
    widths, A = [int(width) for width in arguments.widths.split(",")], poisson(arguments.side)
    graph = ls.trace(solve, A=A)
    url = arguments.url
    with ls.connect(url) if url else ls.LocalCluster(max(widths), team=1, transport="tcp") as client:
        inputs = {f"A_{name}": client.upload(getattr(A, name)) for name in ("indptr", "indices", "data")}
        for width in widths:
            run = client.submit(graph, inputs, workers=width, progress=False)
            result, report = run.result(progress=False), run.report()
            digest = hashlib.sha256(b"".join(each.tobytes() for each in result.values())).hexdigest()[:16]
            seconds = ", ".join(f"{phase} {report['seconds'][phase]:.1f} s" for phase in ("compile", "load", "execute"))
            peak = max(report["peak_memory_bytes"].values()) >> 20
            print(f"{width} workers: {result['iterations']} steps; {seconds}; peak {peak} MiB; {digest}", flush=True)


if __name__ == "__main__":
    main()
