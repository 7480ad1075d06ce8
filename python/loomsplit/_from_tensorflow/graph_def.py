"""A whole GraphDef: its inputs, outputs and devices."""

from collections.abc import Mapping
from typing import Any

import tensorflow as tf

from .._base.arguments import text
from .._dispatch import namespace as ls
from .._foreign.doubts import check_after_selections
from .._foreign.errors import as_invalid
from .._foreign.program import Block, Statement, Value
from .._foreign.replay import collector_paused, to_graph
from .._nests.inputs import argument_type
from ..errors import Invalid, InvalidType
from .dataflow import Dataflow
from .nodes import Library, Node, Tensor, numpy_dtype, parse_tensor, reachable
from .operations import OPERATIONS
from .rewrites import Rewrites


@collector_paused()
@as_invalid("the GraphDef is malformed", Exception)
def import_graph(
    graph_def: Any, inputs: Mapping[str, str], outputs: Mapping[str, str], types: Mapping[str, Any]
) -> ls.Graph:
    if not isinstance(graph_def, tf.compat.v1.GraphDef):
        raise InvalidType(f"from_tensorflow needs a GraphDef, from as_graph_def(), not {type(graph_def).__name__}")
    library, protos = Library(graph_def.library), {node.name: node for node in graph_def.node}
    fed, fetched = _tensors(inputs, "input", protos), _tensors(outputs, "output", protos)
    if unknown := [name for name in types if name not in fed]:
        raise Invalid(f"`types` names {unknown[0]!r}, which is not one of the inputs")
    feeds = {tensor: Value() for tensor in fed.values()}
    if len(feeds) < len(fed):
        raise Invalid("two inputs name the same tensor")
    typed = {name: (feeds[tensor], _input_type(name, protos[tensor[0]], types)) for name, tensor in fed.items()}

    statements: list[Statement] = []
    nodes = reachable(protos, list(fetched.values()), [], feeds, parse_tensor)
    results = Dataflow(library, Rewrites(graph_def, nodes), statements, feeds).convert(nodes, list(fetched.values()))
    check_after_selections(program := Block(statements, results), OPERATIONS)
    return to_graph(program, typed, list(fetched), "TensorFlow", _number_devices)


def _tensors(names: Mapping[str, str], role: str, protos: Mapping[str, Any]) -> dict[str, Tensor]:
    if not isinstance(names, Mapping):
        raise InvalidType(f"the {role}s must be a dict of tensor names, but are {type(names).__name__}")
    tensors = {}
    for name, tensor in names.items():
        tensors[text(name, f"an {role}'s name")] = parse_tensor(text(tensor, f"the tensor name of the {role} {name!r}"))
        if tensors[name][0] not in protos:
            raise Invalid(f"the {role} {name!r} is {tensor!r}, but the GraphDef has no such node")
    return tensors


def _input_type(name: str, proto: Any, types: Mapping[str, Any]) -> ls.ArrayType:
    node = Node(proto)
    is_placeholder = node.kind in ("Placeholder", "PlaceholderWithDefault")
    declared = tf.TensorShape(proto.attr["shape"].shape if is_placeholder and "shape" in proto.attr else None)
    dtype = numpy_dtype(proto.attr["dtype"].type) if is_placeholder else None
    if name in types:
        shape, given = argument_type(name, types[name])
        if not declared.is_compatible_with(shape) or (dtype is not None and dtype != given):
            raise InvalidType(f"the input {name!r} is {dtype} of shape {declared}, not {given} of shape {shape}")
        return ls.ArrayType(shape, given)
    if dtype is None or not declared.is_fully_defined():
        raise Invalid(f"the input {name!r} has the shape {declared}; give its sizes with types={{{name!r}: array}}")
    return ls.ArrayType(tuple(declared), dtype)


def _number_devices(devices: set[str]) -> dict[str, int]:
    """By task if that tells them apart, or else by index, or else in sorted order."""
    keys = {}
    for device in devices:
        spec = tf.DeviceSpec.from_string(device)
        keys[device] = (
            spec.job or "", spec.replica or 0, spec.task or 0, spec.device_type or "CPU", spec.device_index or 0
        )
    distinct = sorted(set(keys.values()))
    for numbers in ([key[2] for key in distinct], [key[4] for key in distinct], range(len(distinct))):
        if len(set(numbers)) == len(distinct):
            break
    by_key = dict(zip(distinct, numbers))
    return {device: by_key[key] for device, key in keys.items()}
