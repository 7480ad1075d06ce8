"""Tells from a program's source whether the text that it is making goes only into a message."""

import ast
import builtins
import inspect
import io
import itertools
import json
import queue
import sys
import types
import warnings
from typing import Any

from .homes import home_of, home_of_frame, is_a_librarys_code, is_the_programs
from .messages import LEVELS, Log, source_of, value_of

_CARRIERS = (
    ast.JoinedStr, ast.FormattedValue, ast.Constant, ast.Name, ast.Tuple, ast.List, ast.Dict, ast.Starred, ast.keyword,
)
_FORMATTERS = {"center", "format", "join", "ljust", "lower", "rjust", "strip", "upper", "zfill"}
_WRITERS = {"put", "write", "writelines", "writerow", "writerows"}
_IN_MEMORY = io.BytesIO, io.StringIO, queue.Queue, queue.SimpleQueue
_RELAYS = {"__format__", "__repr__", "__str__", "<dictcomp>", "<genexpr>", "<listcomp>"}
_HOMES_THAT_RELAY = sys.stdlib_module_names - {"logging", "warnings"} | {"numpy"}


def _node_at(frame: types.FrameType, tree: ast.AST) -> ast.AST | None:
    """The least one that holds the instruction. A source that has changed since may have none."""
    line, end_line, column, end = next(itertools.islice(frame.f_code.co_positions(), frame.f_lasti // 2, None))
    nodes: list[Any] = [x for x in ast.walk(tree) if isinstance(x, ast.expr) and column is not None]
    around = [x for x in nodes if (x.lineno, x.col_offset) <= (line, column)]
    around = [x for x in around if (end_line, end) <= (x.end_lineno, x.end_col_offset)]
    return around[-1] if around else None


class _Flow:
    """Within one function. `frame` may stand in for that of a function which hasn't been called yet."""

    def __init__(self, frame: Any, followed: set[Any], has_returned: bool = False) -> None:
        self._frame, self._followed, self.tree = frame, followed, source_of(frame)
        self._has_returned = has_returned  # Whether the text is the result of the call that the frame is making.
        self._parents = {child: node for node in ast.walk(self.tree) for child in ast.iter_child_nodes(node)}

    def ends_in_a_message(self, node: ast.AST, part: ast.AST | None = None) -> bool:
        """The text is the node's value, or that of its `part`."""
        parent = self._parents[node]
        match node:
            case ast.Call() | ast.Attribute() if part is None and self._has_returned:
                is_carried = True
            case ast.Call() if self._may_be_read_back(node):
                return False
            case ast.Call(func=ast.Attribute(value=ast.Name(id=name), attr="append")) if self._is_own_list(name, node):
                return self._is_only_shown(name, node)
            case ast.Call(func=function) if self._shows(function, isinstance(parent, ast.Expr | ast.withitem)):
                return True
            case ast.Call(func=function) if part and self._only_passes_on(function):
                return True
            case ast.Call(func=function) if isinstance(part, ast.keyword) and part.arg in ("desc", "postfix"):
                return home_of(value_of(function, self._frame)) == "tqdm"
            case ast.Call() if isinstance(parent, ast.Raise):  # If it is caught, `noting_reads` sees the text.
                return True
            case ast.Call(func=function) if value_of(function, self._frame) is json.dumps:
                is_carried = True
            case ast.Call(func=ast.Attribute(attr=name, value=receiver)):
                is_carried = name in _FORMATTERS and isinstance(value_of(receiver, self._frame), str | None)
            case ast.Call(func=function):
                is_carried = any(value_of(function, self._frame) is x for x in (format, repr, str))
            case ast.Assign(targets=[ast.Name(id=name)]) | ast.AugAssign(target=ast.Name(id=name)):
                return self._is_only_shown(name, node)
            case ast.Assign(targets=[ast.Attribute(value=owner)]):
                return home_of(value_of(owner, self._frame)) == "tqdm"
            case ast.Assert(msg=message):
                return part is message
            case ast.Return():
                return bool(self._frame.f_back) and is_for_a_message(self._frame.f_back, True)
            case ast.IfExp(test=test):
                is_carried = part is not test
            case ast.Attribute(attr=name):
                is_carried = name in _FORMATTERS or (name == "append" and isinstance(parent, ast.Call))
            case ast.Subscript(slice=ast.Constant(value=str())):
                is_carried = True
            case ast.BinOp(op=ast.Add() | ast.Mod()) | ast.GeneratorExp() | ast.ListComp():
                is_carried = True
            case _:
                is_carried = isinstance(node, _CARRIERS)
        return is_carried and self.ends_in_a_message(parent, node)

    def _may_be_read_back(self, call: ast.Call) -> bool:
        """A buffer that lasts from call to call has a stand-in, which can't be read."""
        places = [x.value for x in call.keywords if x.arg == "file"]
        places += [call.func.value] if isinstance(call.func, ast.Attribute) and call.func.attr in _WRITERS else []
        files = (value_of(x, self._frame) for x in places)
        return any(issubclass(type(x), _IN_MEMORY) and x is not sys.stdout and x is not sys.stderr for x in files)

    def _function_around(self, node: ast.AST) -> ast.AST:
        while not isinstance(node, ast.FunctionDef | ast.Module):
            node = self._parents[node]
        return node

    def _is_own_list(self, variable: str, within: ast.AST) -> bool:
        """Whether the function only ever gives that variable a new list."""
        nodes = list(ast.walk(self._function_around(within)))
        names = (x for x in nodes if isinstance(x, ast.Name) and x.id == variable and isinstance(x.ctx, ast.Store))
        stores = [self._parents[x] for x in names]
        are_new = (isinstance(x, ast.Assign) and len(x.targets) == 1 and isinstance(x.value, ast.List) for x in stores)
        return bool(stores) and all(are_new) and not any(isinstance(x, ast.arg) and x.arg == variable for x in nodes)

    def _is_only_shown(self, variable: str, within: ast.AST) -> bool:
        code = self._frame.f_code
        if (code, variable) in self._followed:
            return True
        self._followed.add((code, variable))
        nodes = ast.walk(self._function_around(within))
        reads = (x for x in nodes if isinstance(x, ast.Name) and isinstance(x.ctx, ast.Load))
        is_local = variable in code.co_varnames and variable not in code.co_cellvars
        return is_local and all(self.ends_in_a_message(x) for x in reads if x.id == variable)

    def _resolved(self, callee: ast.expr) -> tuple[Any, str, Any]:
        """The function and, for a method, its name and its object."""
        function = value_of(callee, self._frame)
        function = function.__func__ if isinstance(function, staticmethod | classmethod) else function
        if isinstance(callee, ast.Attribute):
            return function, callee.attr, value_of(callee.value, self._frame)
        return function, "", None

    def _shows(self, callee: ast.expr, is_dropped: bool) -> bool:
        """What a library or a file keeps is beyond the search, but the call's result could tell of the text."""
        function, name, receiver = self._resolved(callee)
        if inspect.isfunction(function) and not is_a_librarys_code(function):
            return isinstance(receiver, Log)
        if function is print or function is warnings.warn or name in LEVELS or isinstance(receiver, Log):
            return True
        return is_dropped and (is_a_librarys_code(function) or name in _WRITERS)

    def _only_passes_on(self, callee: ast.expr) -> bool:
        function, name, receiver = self._resolved(callee)
        if not isinstance(function, types.FunctionType) or is_a_librarys_code(function):
            return False
        code = function.__code__
        known = inspect.getclosurevars(function).nonlocals | ({"self": receiver} if name else {})
        frame = types.SimpleNamespace(
            f_code=code, f_locals=known, f_globals=function.__globals__, f_builtins=vars(builtins), f_back=None,
        )
        flow = _Flow(frame, self._followed)
        for node in (x for x in ast.walk(flow.tree) if isinstance(x, ast.FunctionDef)):
            if min(x.lineno for x in (node, *node.decorator_list)) == code.co_firstlineno:
                parameters = (x.arg for x in ast.walk(node.args) if isinstance(x, ast.arg) and x.arg != "self")
                return all(flow._is_only_shown(x, node) for x in parameters)
        return False


def is_for_a_message(maker: types.FrameType, has_returned: bool = False) -> bool:
    frame: Any = maker
    while frame.f_back and (frame.f_code.co_name in _RELAYS or home_of_frame(frame) in _HOMES_THAT_RELAY):
        frame = frame.f_back
    if not is_the_programs(frame):
        return not has_returned
    flow = _Flow(frame, set(), has_returned)
    is_nested = maker.f_code.co_name[0] == "<" and maker.f_globals is frame.f_globals
    node = _node_at(maker if is_nested else frame, flow.tree)
    return node is not None and flow.ends_in_a_message(node)


def is_formatted_for_a_message(frame: types.FrameType) -> bool:
    """Whether it is asking for a number only to put it in a message with `%`."""
    if not is_the_programs(frame):
        return home_of_frame(frame) == "logging"
    match _node_at(frame, source_of(frame)):
        case ast.BinOp(left=ast.Constant(value=str()), op=ast.Mod()):
            return is_for_a_message(frame)
    return False
