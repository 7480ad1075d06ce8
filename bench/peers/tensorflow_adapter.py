"""A stand-in for `ls` that builds TensorFlow's distributed while loops: Switch, Merge, Enter and Exit."""

from __future__ import annotations

import contextlib
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import numpy as np
import tensorflow.compat.v1 as tf

tf.disable_eager_execution()
tf.disable_control_flow_v2()
raw = tf.raw_ops


class Value:
    """A tensor with NumPy's operators."""

    __array_ufunc__ = None

    def __init__(self, ls: Adapter, tensor: tf.Tensor) -> None:
        self.ls, self.tensor = ls, tensor

    def astype(self, dtype: Any) -> Value:
        return Value(self.ls, tf.cast(self.tensor, dtype))

    def __invert__(self) -> Value:
        return Value(self.ls, raw.LogicalNot(x=self.tensor))

    def __getitem__(self, index: Any) -> Value:
        ls, shape = self.ls, self.tensor.shape.as_list()
        begin, size = [0] * len(shape), list(shape)
        for axis, item in enumerate(i for i in np.index_exp[index] if i is not None):
            span = range(shape[axis])[item]
            begin[axis], size[axis] = (span, 1) if isinstance(span, int) else (span.start, len(span))
        result_shape = list(np.broadcast_to(0, shape)[index].shape)
        is_input = self.tensor.op.type == "Placeholder"  # cut it where it is fed, rather than send it whole to all
        with ls.device(0) if is_input else contextlib.nullcontext():
            out = self.tensor
            if size != shape:
                out = raw.Slice(input=out, begin=ls.tensor(begin, tf.int32), size=ls.tensor(size, tf.int32))
            if result_shape != size:
                out = raw.Reshape(tensor=out, shape=ls.tensor(result_shape, tf.int32))
        return Value(ls, raw.Identity(input=out) if is_input else out)


def _operator(op: Callable[..., tf.Tensor], reverse: bool) -> Callable[[Value, Any], Value]:
    def method(self: Value, other: Any) -> Value:
        x, y = self.tensor, self.ls.tensor(other, self.tensor.dtype)
        return Value(self.ls, op(x=y, y=x) if reverse else op(x=x, y=y))

    return method


for _name, _op in {
    "add": raw.AddV2, "sub": raw.Sub, "mul": raw.Mul, "truediv": raw.RealDiv, "floordiv": raw.FloorDiv,
    "and": raw.LogicalAnd, "lt": raw.Less, "gt": raw.Greater, "eq": raw.Equal, "matmul": lambda x, y: tf.matmul(x, y),
}.items():
    setattr(Value, f"__{_name}__", _operator(_op, False))
    setattr(Value, f"__r{_name}__", _operator(_op, True))


class Adapter:
    """The part of `ls` that the workloads use, building a TensorFlow graph."""

    def __init__(self) -> None:
        self.current = 0
        self.constants: dict[Any, tf.Tensor] = {}

    @contextlib.contextmanager
    def device(self, d: int) -> Iterator[None]:
        outer, self.current = self.current, d
        with tf.device(f"/job:worker/task:{d}"):
            yield
        self.current = outer

    def tensor(self, x: Any, dtype: tf.DType | None = None) -> tf.Tensor:
        """Constants are made once on each device, outside all loops: inside, each would wait on a remote pivot."""
        if isinstance(x, Value):
            return x.tensor
        array = np.asarray(x, dtype.as_numpy_dtype if dtype else None)
        key = (self.current, array.dtype, array.shape, array.tobytes())
        if key not in self.constants:
            with tf.control_dependencies(None), self.device(self.current):
                self.constants[key] = tf.constant(array)
        return self.constants[key]

    def _wrap(self, nest: Any) -> Any:
        return tf.nest.map_structure(lambda t: Value(self, t), nest)

    def _unwrap(self, nest: Any) -> Any:
        return tf.nest.map_structure(self.tensor, nest)

    def _axes(self, axes: Any) -> tf.Tensor:
        return self.tensor(axes, tf.int32)

    def while_loop(
        self, cond: Callable[..., Any], body: Callable[..., Any], init: Any, *, window: int, name: str
    ) -> Any:
        homes: list[str] = []

        def flat_body(*flat: tf.Tensor) -> list[tf.Tensor]:
            new: list[tf.Tensor] = tf.nest.flatten(self._unwrap(body(unflatten(flat))))
            homes.extend(t.device for t in new)
            return new

        def unflatten(flat: Sequence[tf.Tensor]) -> Any:
            return self._wrap(tf.nest.pack_sequence_as(init, flat))

        start = tf.nest.flatten(self._unwrap(init))
        exits = tf.while_loop(
            lambda *flat: cond(unflatten(flat)).tensor, flat_body, start, parallel_iterations=window, back_prop=False,
            name=name,
        )
        for exit_, home in zip(exits, homes):  # or else every loop variable would pass through device 0
            switch = exit_.op.inputs[0].op
            merge = switch.inputs[0].op
            for op in (exit_.op, switch, merge, *(t.op for t in merge.inputs), *switch.outputs[1].consumers()):
                op._set_device(home)
        return unflatten(exits)

    def fori_loop(self, lo: Any, hi: Any, body: Callable[..., Any], init: Any, **options: Any) -> Any:
        return self.while_loop(lambda s: s[0] < hi, lambda s: (s[0] + 1, body(*s)), (lo, init), **options)[1]

    def __getattr__(self, name: str) -> Callable[..., Any]:
        op = {"add_n": tf.add_n, "stack": tf.stack, "sin": tf.sin, "tanh": tf.tanh,
              "zeros_like": lambda x: raw.ZerosLike(x=x)}[name]
        return lambda x: self._wrap(op(self._unwrap(x)))

    def sum(self, x: Value) -> Value:
        return Value(self, raw.Sum(input=x.tensor, axis=self._axes(range(x.tensor.shape.rank))))

    def any(self, x: Value) -> Value:
        return Value(self, raw.Any(input=x.tensor, axis=self._axes(range(x.tensor.shape.rank))))

    def logsumexp(self, x: Value, axis: int) -> Value:
        top = Value(self, raw.Max(input=x.tensor, axis=self._axes(axis), keep_dims=True))
        total = raw.Sum(input=tf.exp(raw.Sub(x=x.tensor, y=top.tensor)), axis=self._axes(axis))
        return Value(self, tf.log(total) + tf.squeeze(top.tensor, axis))

    def pad(self, x: Value, width: Any) -> Value:
        paddings = self._axes(np.broadcast_to(width, (x.tensor.shape.rank, 2)))
        return Value(self, raw.Pad(input=x.tensor, paddings=paddings))

    def concatenate(self, xs: Sequence[Any], axis: int = 0) -> Value:
        return Value(self, tf.concat(self._unwrap(xs), self._axes(axis)))

    def reshape(self, x: Value, shape: Sequence[int]) -> Value:
        return Value(self, raw.Reshape(tensor=x.tensor, shape=self._axes(shape)))

    def where(self, test: Value, a: Any, b: Any) -> Value:
        return Value(self, raw.SelectV2(condition=test.tensor, t=self.tensor(a), e=self.tensor(b)))

    def take(self, x: Value, index: Value, axis: int) -> Value:
        return Value(self, raw.GatherV2(params=x.tensor, indices=index.tensor, axis=self._axes(axis)))

    def top_k(self, x: Value, k: int) -> tuple[Value, Value]:
        values, indices = raw.TopKV2(input=x.tensor, k=self._axes(k))
        return Value(self, values), Value(self, indices)

    def dynamic_update_slice(self, x: Value, update: Value, starts: Sequence[Any]) -> Value:
        begin = Value(self, tf.stack(self._unwrap(list(starts))))
        return Value(self, raw.TensorStridedSliceUpdate(
            input=x.tensor, begin=begin.tensor, end=(begin + update.tensor.shape.as_list()).tensor,
            strides=self.tensor([1] * len(starts)), value=update.tensor,
        ))
