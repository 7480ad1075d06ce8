"""Lets other threads call modules during an export, which swaps tensors and traces calls for all threads."""

import contextlib
import sys
import threading
import time
from collections.abc import Iterator
from typing import Any
from unittest.mock import patch

import torch
from torch._dynamo.variables import user_defined
from torch.fx import _symbolic_trace
from torch.fx.experimental.proxy_tensor import _ModuleStackTracer

_GET_ATTRIBUTE, _TRACE_CALL = torch.nn.Module.__getattr__, _ModuleStackTracer.call_module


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
