"""Tells from a program's source whether a branch does nothing but print or log."""

import ast
import inspect
import linecache
import logging
import statistics
import time
import types
import warnings
from typing import Any

import numpy as np
import torch

from .homes import home_of

LEVELS = "debug", "info", "warning", "error", "critical", "log"
_HARMLESS = (
    print, warnings.warn, time.time, time.monotonic, time.perf_counter, statistics.mean, torch.cat, torch.stack,
    logging.Logger.isEnabledFor, np.max, np.mean, np.median, np.min, np.std, np.sum,
    *(getattr(home, level) for home in (logging, logging.Logger, logging.LoggerAdapter) for level in LEVELS),
)
_PURE_BUILTINS = {*"abs callable float format hasattr int isinstance len max min repr round str sum type".split()}
_SUMMARIES = {*"abs detach dim format item join max mean min norm numel size std sum tolist".split()}


class Log:
    """Stands in for a container that the program can't read. So it makes no difference when that is trimmed."""

    def clear(self) -> None:
        raise NotImplementedError


def source_of(frame: Any) -> ast.Module:
    """Of its whole file. It is empty if that isn't at hand."""
    try:
        return ast.parse("".join(linecache.getlines(frame.f_code.co_filename, frame.f_globals)))
    except SyntaxError:
        return ast.parse("")


def value_of(node: ast.expr, frame: Any) -> Any:
    """Of a name or its attribute, without running any code."""
    if isinstance(node, ast.Attribute):
        return inspect.getattr_static(value_of(node.value, frame), node.attr, None)
    scopes = frame.f_locals, frame.f_globals, frame.f_builtins
    return next((x[node.id] for x in scopes if node.id in x), None) if isinstance(node, ast.Name) else None


def _is_summary(function: ast.expr, frame: types.FrameType) -> bool:
    """A method of a tensor or a string, or of what has no name yet, such as a log's entry."""
    if not isinstance(function, ast.Attribute) or function.attr not in _SUMMARIES:
        return False
    return isinstance(value_of(function.value, frame), torch.Tensor | str | None)


def _trimmed(node: ast.AST, frame: types.FrameType) -> Log | None:
    match node:
        case (
            ast.Delete(targets=[ast.Subscript(value=name)])
            | ast.Call(func=ast.Attribute(value=name, attr="clear" | "pop" | "popleft"))
        ) if isinstance(log := value_of(name, frame), Log):
            return log
    return None


def _is_harmless(node: ast.AST, frame: types.FrameType) -> bool:
    if (log := _trimmed(node, frame)) is not None:
        log.clear()  # What this call has added may be gone too.
        return True
    if isinstance(node, ast.Call):
        function, known = value_of(node.func, frame), (*_HARMLESS, *(frame.f_builtins[x] for x in _PURE_BUILTINS))
        known += np.array, np.asarray  # These and the built-in ones may have been replaced.
        redraws = home_of(function) == "tqdm" and getattr(function, "__name__", "") in ("close", "refresh")
        return redraws or any(function is x for x in known) or _is_summary(node.func, frame)
    if isinstance(node, ast.stmt):
        return isinstance(node, ast.If | ast.Expr | ast.Pass)
    return not isinstance(node, ast.NamedExpr | ast.Yield | ast.YieldFrom | ast.Await)


def quiet_answer(frame: types.FrameType) -> bool | None:
    """For a condition in an `if` that assigns nothing, and calls only what is known to be harmless. Otherwise None.

    Either answer is sound there. This one skips the message, in the usual spellings.
    """
    tree = source_of(frame)
    branches = (x for x in ast.walk(tree) if isinstance(x, ast.If) and x.lineno > frame.f_code.co_firstlineno)
    branch = next((x for x in branches if x.lineno <= frame.f_lineno <= (x.test.end_lineno or 0)), None)
    if not branch or not all(_is_harmless(node, frame) for node in ast.walk(branch)):
        return None
    last = branch.test.values[-1] if isinstance(branch.test, ast.BoolOp) else branch.test
    is_negated = isinstance(last, ast.UnaryOp) and isinstance(last.operand, ast.BinOp | ast.Compare)
    return is_negated != isinstance(branch.body[0], ast.Pass)
