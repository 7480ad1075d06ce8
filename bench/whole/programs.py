"""Solvers written the plain way, on whole arrays and with no hints."""

from . import graphs, grids, learning, meshes, particles
from .form import Solver

PROGRAMS: dict[str, Solver] = {f.__name__: f for f in (
    grids.navier_stokes, grids.lattice_boltzmann, grids.seismic,
    meshes.fem_newton, meshes.amg_cg, meshes.euler_volumes,
    graphs.shortest_paths, graphs.pagerank,
    particles.particle_in_cell, particles.molecular_dynamics,
    learning.kmeans, learning.als, learning.logistic_lbfgs)}
