"""When an imported function is called, and what a saved graph needs to be given a model."""

import configparser
import os
import pickle
import string
import sys
from pathlib import Path

import equinox as eqx
import jax
import jax.numpy as jnp
import numpy as np
import pytest
from jax.experimental import sparse
from sample_models import X, Shift, call, mlp

import loomsplit as ls
from loomsplit._program import graph as graphs

SETTING = None


def imported(function):
    inputs = {"model": eqx.nn.Lambda(function), "x": X}
    return ls.from_jax(call, **inputs), inputs


def raw_entry(k):
    (config := configparser.ConfigParser()).read_string(f"[model]\nrate = {k}%")
    return config


class Amplifier:
    def __init__(self):
        self.gain = SETTING


@pytest.mark.parametrize("make, read", [
    (lambda k: string.Template(f"{k}.$x"), lambda: SETTING.substitute(x=5)),
    (raw_entry, lambda: SETTING.get("model", "rate", raw=True)[:-1]),
    (float, lambda like=[Amplifier()]: (kind := type(like[0])) and kind().gain),
    (lambda k: np.where(np.arange(5000) == 4000, k, 1), lambda: SETTING),
])
def test_a_change_is_found_however_it_reaches_the_program(make, read, monkeypatch):
    monkeypatch.setitem(globals(), "SETTING", make(2))
    graph, inputs = imported(lambda x: x[0] * np.float32(read()))
    np.testing.assert_array_equal(ls.run_local(graph, inputs), call(**inputs))
    monkeypatch.setitem(globals(), "SETTING", make(3))
    with pytest.raises(ls.Invalid, match="another program"):
        ls.run_local(graph, inputs)


def test_an_installed_package_that_is_not_loaded_may_read_something_else(tmp_path, monkeypatch):
    (tmp_path / "published.py").write_text("import os\nGAIN = float(os.environ['SITE_GAIN'])")
    (tmp_path / "published-1.dist-info").mkdir()
    (tmp_path / "published-1.dist-info" / "RECORD").write_text("published.py,,\n")
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setenv("SITE_GAIN", "2")
    graph, inputs = imported(lambda x: __import__("published").GAIN * x)
    del sys.modules["published"]
    os.environ["SITE_GAIN"] = "3"
    with pytest.raises(ls.Invalid, match="another program"):
        ls.run_local(graph, inputs)


def test_an_edit_counts_in_a_module_that_is_not_loaded(tmp_path, monkeypatch):
    def write(source):
        (tmp_path / "edited.py").write_text(source)
        sys.modules.pop("edited", None)

    write("RATE = 2")
    monkeypatch.syspath_prepend(tmp_path)
    graph, inputs = imported(lambda x: __import__("edited").RATE * x)
    write("RATE = 2  # per second")
    assert ls.run_local(graph, inputs).tolist() == [2, 4, 6]
    write("RATE = 40")
    with pytest.raises(ls.Invalid, match="another program"):
        ls.run_local(graph, inputs)


def test_a_cache_may_grow_and_a_file_that_was_read_may_be_closed(tmp_path, monkeypatch):
    cache = {}

    def scaled(x):
        if x.size not in cache:
            cache[x.size] = SETTING["gain"]
        return cache[x.size] * x

    np.savez(tmp_path / "data.npz", gain=np.float32(2))
    with np.load(tmp_path / "data.npz") as data:
        monkeypatch.setitem(globals(), "SETTING", data)
        cached, (graph, inputs) = imported(scaled), imported(lambda x: SETTING["gain"] * x)
        scaled(np.ones(5))
    assert ls.run_local(*cached).tolist() == ls.run_local(graph, {"x": X}).tolist() == [2, 4, 6]
    with pytest.raises(ls.Invalid, match="fails when it is traced again"):  # As the function itself now does.
        ls.run_local(graph, inputs)


def test_an_import_does_not_look_into_what_the_function_reads(monkeypatch):
    looks = []

    class Table(list):
        def __iter__(self):
            return looks.append(1) or super().__iter__()

    monkeypatch.setitem(globals(), "SETTING", table := Table([("a", 1)] * 4))
    assert ls.run_local(*imported(lambda x: x * len(SETTING) * len(table))).tolist() == [16, 32, 48]
    assert not looks


def test_only_a_submission_with_a_model_calls_the_function(cluster):
    calls, model = [], mlp()
    graph = ls.from_jax(lambda model, x: calls.append(1) or model(x), model=model, x=X)
    assert len(calls) == 1
    by_name = graph.check_inputs({"model": model, "x": cluster.upload(X)})
    uploaded = jax.tree.map(lambda x: cluster.upload(x) if eqx.is_array(x) else x, model)
    for submit, count in [
        (lambda: [cluster.submit(graph, by_name)], 0),
        (lambda: [cluster.submit(graph, {"model": uploaded, "x": X})], 1),
        (lambda: cluster.sweep(graph, ({"x": X} for _ in range(3)), shared={"model": model}), 3),
        (lambda: cluster.sweep(graph, [{"x": X}] * 3, shared={"model": model}), 1),
        (lambda: cluster.sweep(graph, [{"model": mlp()} for _ in range(3)], shared={"x": X}), 1),
    ]:
        calls.clear()
        np.testing.assert_allclose(submit()[-1].result(), model(X), rtol=1e-5)
        assert len(calls) == count
    with pytest.raises(ls.Invalid, match="case 1: .*another program"):
        cluster.sweep(graph, [{"model": model}, {"model": mlp(jnp.tanh)}], shared={"x": X})


def test_a_generator_may_change_what_a_shared_model_does(cluster):
    def cases():
        for factor[0] in 1, 2, 1:
            yield {"x": X}

    factor = [1]
    graph, inputs = imported(lambda x: x * factor[0])
    with pytest.raises(ls.Invalid, match="case 1: .*another program"):
        cluster.sweep(graph, cases(), shared={"model": inputs["model"]})


class Named(eqx.Module):
    w: jax.Array
    name: str = eqx.field(static=True)


def test_a_result_has_the_static_parts_of_its_own_run(cluster):
    graph = ls.from_jax(lambda model: jax.tree.map(jnp.negative, model), model=Named(X, "a"))
    cases = [{"model": Named(X, name)} for name in "bc"]
    assert [run.result().name for run in cluster.sweep(graph, cases)] == ["b", "c"]
    assert cluster.submit(graph, cases[0]).result().name == ls.run_local(graph, cases[0]).name == "b"


def test_the_settings_of_the_import_hold_after_their_block():
    def fn(model):
        return jax.lax.with_sharding_constraint(model.w + jax.random.normal(jax.random.key(0), 3), jax.P("a"))

    inputs, mesh = {"model": Named(X, "a")}, jax.make_mesh((1,), ("a",), (jax.sharding.AxisType.Auto,))
    with jax.enable_x64(), jax.threefry_partitionable(False), jax.set_mesh(mesh):
        graph, wanted = ls.from_jax(fn, **inputs), np.asarray(fn(**inputs))
    np.testing.assert_allclose(ls.run_local(graph, inputs), wanted)


@pytest.fixture
def elsewhere(monkeypatch):
    """Gives a graph as another process would load it."""

    def load(graph, **options):
        file = graph.to_bytes()
        monkeypatch.setattr(graphs, "_saved", [])
        return ls.Graph.from_bytes(file, **options)

    return load


def test_a_file_needs_its_function_for_a_model_with_the_users_code(elsewhere):
    graph, inputs = imported(lambda x: 2 * x)
    assert ls.run_local(elsewhere(graph, function=call), inputs).tolist() == [2, 4, 6]
    with pytest.raises(ls.Invalid, match=r"ls.load\(path, function=f\)"):
        ls.run_local(elsewhere(graph), inputs)
    with pytest.raises(ls.Invalid, match="another program"):
        ls.run_local(elsewhere(graph, function=lambda model, x: -model(x)), inputs)


def test_a_file_needs_no_function_for_the_frameworks_own_pytrees(elsewhere):
    inputs = {"model": mlp(), "a": sparse.BCOO.fromdense(np.eye(3, dtype="float32"))}
    graph = elsewhere(ls.from_jax(lambda model, a: model(a @ X), **inputs))
    np.testing.assert_allclose(ls.run_local(graph, inputs | {"model": mlp()}), mlp()(X), rtol=1e-5)
    with pytest.raises(ls.Invalid, match="function=f"):
        ls.run_local(graph, inputs | {"model": mlp(jnp.tanh)})


def test_a_layer_with_no_arrays_cannot_be_left_out(elsewhere):
    layers = [mlp(), eqx.nn.Lambda(jnp.sin)]
    graph = ls.from_jax(lambda layers: layers[-1](layers[0](X)) if layers[1:] else layers[0](X), layers=layers)
    for each, cause in [(graph, "another program"), (elsewhere(graph), "'layers.1'")]:
        np.testing.assert_allclose(ls.run_local(each, {"layers": layers}), jnp.sin(mlp()(X)), rtol=1e-5)
        with pytest.raises(ls.Invalid, match=cause):
            ls.run_local(each, {"layers": layers[:1]})


def test_a_pickle_keeps_no_arrays_of_the_examples():
    inputs = {"model": eqx.nn.Linear(10**5, 1, key=jax.random.key(0)), "x": jnp.zeros(10**5)}
    pickled = pickle.dumps(ls.from_jax(call, **inputs))
    assert len(pickled) < 10**4 and ls.run_local(pickle.loads(pickled), inputs) == inputs["model"].bias


def test_a_function_that_jit_has_cached_gives_what_it_does_in_jax(monkeypatch):
    monkeypatch.setitem(globals(), "SETTING", 2)
    graph, inputs = imported(jax.jit(lambda x: SETTING * x))
    monkeypatch.setitem(globals(), "SETTING", 3)
    np.testing.assert_array_equal(ls.run_local(graph, inputs), call(**inputs))
    jax.clear_caches()
    with pytest.raises(ls.Invalid, match="another program"):
        ls.run_local(graph, inputs)


class Scale(Shift):
    def __call__(self, x):
        return x * self.by


@pytest.mark.parametrize("name", ["mlp_0.2.0", "mlp_0.3.0", "imported_record_0.3.0", "traced_record_0.3.0"])
def test_a_graph_of_an_earlier_release_still_runs(name, cluster):
    path = Path(__file__).with_name(f"{name}.graph")
    model, other = (mlp(), mlp(jnp.tanh)) if "mlp" in name else (Shift(-2 * X), Scale(X))
    graph, inputs = ls.load(path, function=call), {"model": model, "x": X}
    by_name = {name: x for name, x in graph.check_inputs(inputs).items() if "__static__" not in name}
    for found in (cluster.submit(graph, inputs).result(), ls.run_local(ls.load(path), by_name)):
        np.testing.assert_allclose(found, model(X), rtol=1e-5)
    np.testing.assert_allclose(cluster.sweep(graph, [{"model": other, "x": X}])[0].result(), other(X), rtol=1e-5)
    with pytest.raises(ls.Invalid, match="another program"):
        cluster.sweep(graph, [inputs, {"model": other, "x": X}])
    with pytest.raises(ls.Invalid, match="function=f"):
        ls.run_local(ls.load(path), inputs)
