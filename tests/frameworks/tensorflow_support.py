import contextlib
import importlib

import numpy as np
import pytest
import tensorflow as tf

import loomsplit as ls

v1 = tf.compat.v1
STYLES = ["frames", "functional", "tf.function"]


@contextlib.contextmanager
def control_flow(style):
    was_functional = v1.control_flow_v2_enabled()
    (v1.disable_control_flow_v2 if style == "frames" else v1.enable_control_flow_v2)()
    try:
        yield
    finally:
        (v1.enable_control_flow_v2 if was_functional else v1.disable_control_flow_v2)()


class Model:
    """A function, built into a graph in one of TensorFlow's styles. It may return any nest."""

    def __init__(self, fn, style, **arrays):
        with control_flow(style), tf.Graph().as_default() as self.graph:
            feeds = {name: v1.placeholder(np.asarray(a).dtype, np.shape(a), name) for name, a in arrays.items()}
            results = (tf.function(fn, autograph=False) if style == "tf.function" else fn)(**feeds)
            self.outputs = {f"{i:02}": tf.convert_to_tensor(t).name for i, t in enumerate(tf.nest.flatten(results))}
        self.inputs = {name: tensor.name for name, tensor in feeds.items()}
        self.graph_def = self.graph.as_graph_def()

    def imported(self):
        return ls.from_tensorflow(self.graph_def, self.inputs, self.outputs)

    def run(self, **arrays):
        with self.session() as run:
            return run(**arrays)

    @contextlib.contextmanager
    def session(self):
        """In this process, so placement is dropped."""
        unplaced = v1.GraphDef.FromString(self.graph_def.SerializeToString())
        for node in [*unplaced.node, *(node for function in unplaced.library.function for node in function.node_def)]:
            node.device = ""
        config = v1.ConfigProto(inter_op_parallelism_threads=2, intra_op_parallelism_threads=1)
        config.graph_options.rewrite_options.disable_meta_optimizer = True
        with tf.Graph().as_default(), v1.Session(config=config) as session:
            tf.import_graph_def(unplaced, name="")
            yield lambda **arrays: session.run(self.outputs, {self.inputs[name]: x for name, x in arrays.items()})


def workload_model(problem):
    # Importing the adapter switches TensorFlow to its first style for good.
    with control_flow("frames"), pytest.MonkeyPatch.context() as patch:
        patch.setattr(importlib.import_module("tensorflow.compat.v1"), "disable_eager_execution", lambda: None)
        from bench.peers.tensorflow_adapter import Adapter, Value
    adapter = Adapter()
    fn, inputs = problem.build(adapter)
    names = []

    def build(**feeds):
        with adapter.device(0):
            outputs = fn(**{name: Value(adapter, tensor) for name, tensor in feeds.items()})
        names.extend(outputs)
        return [value.tensor for value in outputs.values()]

    model = Model(build, "frames", **inputs)
    model.outputs = dict(zip(names, model.outputs.values()))
    return model, inputs
