"""Lets other threads call modules during an export, which swaps tensors and traces calls for all threads."""

import contextlib
import sys
import threading
import time
from collections.abc import Callable, Iterator
from typing import Any
from unittest.mock import patch

import torch
from torch._dynamo.variables import user_defined
from torch._higher_order_ops import utils as control_flow
from torch.fx import _symbolic_trace
from torch.fx.experimental.proxy_tensor import _ModuleStackTracer

_GET_ATTRIBUTE, _TRACE_CALL = torch.nn.Module.__getattr__, _ModuleStackTracer.call_module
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
def hidden_from_other_threads(root: Any) -> Iterator[None]:
    exporter = threading.get_ident()
    tensors = {id(module): dict([*module._buffers.items(), *module._parameters.items()]) for module in root.modules()}

    def get_attribute(module: Any, name: str) -> Any:
        if not torch.compiler.is_dynamo_compiling() and threading.get_ident() != exporter:
            if name in (own := tensors.get(id(module), {})):
                return own[name]
        return _GET_ATTRIBUTE(module, name)

    def call(tracer: Any, module: Any, forward: Any, arguments: Any, keywords: Any) -> Any:
        if threading.get_ident() != exporter:
            return forward(*arguments, **keywords)
        return _TRACE_CALL(tracer, module, forward, arguments, keywords)

    with (
        patch.object(torch.nn.Module, "__getattr__", get_attribute),
        patch.object(_symbolic_trace, "_orig_module_getattr", get_attribute),
        patch.object(user_defined, "unpatched_nn_module_getattr", get_attribute),
        patch.object(_ModuleStackTracer, "call_module", call),
    ):
        while any(frame.f_code is _GET_ATTRIBUTE.__code__ for frame in sys._current_frames().values()):
            time.sleep(0.001)  # That look-up began earlier, and would find a fake tensor.
        yield
