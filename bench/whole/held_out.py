"""More solvers, in the form of form.py. They show whether gains carry over, so never tune anything to them."""

from .form import Solver

HELD_OUT: dict[str, Solver] = {}
