"""Lets other threads call and load modules during an export, which traces calls for all threads."""

import contextlib
import threading
from collections.abc import Callable, Iterator
from typing import Any
from unittest.mock import patch

import torch
from torch._higher_order_ops import utils as control_flow
from torch.fx.experimental.proxy_tensor import _ModuleStackTracer

_TRACE_CALL = _ModuleStackTracer.call_module
_CHANGERS = "__setattr__", "_apply", "_load_from_state_dict"
_COMPILE_AND_CALL = control_flow._hop_compile_and_call
# An eager loop or branch runs Dynamo, which saves and restores what an export replaces. So they take turns.
_turns = threading.Condition()
_exporters: list[int] = []  # The one thread that exports, or waits to, once for each export that it is in.
_in_eager_loops: list[int] = []


def is_exporter() -> bool:
    return threading.get_ident() in _exporters


@contextlib.contextmanager
def _among(threads: list[int], may_join: Callable[[], bool]) -> Iterator[None]:
    with _turns:
        _turns.wait_for(may_join)
        threads.append(threading.get_ident())
    try:
        yield
    finally:
        with _turns:
            threads.remove(threading.get_ident())
            _turns.notify_all()


def compile_and_call(*arguments: Any, **keywords: Any) -> Any:
    with _among(_in_eager_loops, lambda: not _exporters or threading.get_ident() in _exporters + _in_eager_loops):
        return _COMPILE_AND_CALL(*arguments, **keywords)


# For good, since an export must also wait for the loops that began before it.
control_flow._hop_compile_and_call = compile_and_call


@contextlib.contextmanager
def apart_from_eager_loops() -> Iterator[None]:
    with _among(_exporters, lambda: True):
        with _turns:
            _turns.wait_for(lambda: set(_in_eager_loops) <= {threading.get_ident()})
        yield


@contextlib.contextmanager
def hidden_from_other_threads(root: Any) -> Iterator[threading.Event]:
    """Its event is set before another thread changes one of these modules."""
    exporter, modules, changed = threading.get_ident(), set(map(id, root.modules())), threading.Event()

    def announced(change: Callable[..., Any]) -> Callable[..., Any]:
        def method(module: Any, *arguments: Any, **keywords: Any) -> Any:
            if not torch.compiler.is_dynamo_compiling() and threading.get_ident() != exporter and id(module) in modules:
                changed.set()
            return change(module, *arguments, **keywords)

        return method

    def call(tracer: Any, module: Any, forward: Any, arguments: Any, keywords: Any) -> Any:
        if threading.get_ident() != exporter or id(module) in modules:
            return forward(*arguments, **keywords)
        return _TRACE_CALL(tracer, module, forward, arguments, keywords)

    changers: dict[str, Any] = {name: announced(getattr(torch.nn.Module, name)) for name in _CHANGERS}
    with patch.multiple(torch.nn.Module, **changers), patch.object(_ModuleStackTracer, "call_module", call):
        yield changed
