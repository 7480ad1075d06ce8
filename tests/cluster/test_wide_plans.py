"""Plans for hundreds of workers grow no faster than the workers do."""

import json
import re
import subprocess

import numpy as np
import pytest
import scipy.sparse as sp
from traffic import explain

import loomsplit as ls
from bench.wide import trace
from loomsplit.cluster import find_program


def plan_for(name, machines, cores, folder, points=1 << 26, team=1):
    options = "--machines", str(machines), "--cores", str(cores)
    return explain(trace(name, points), {"trips": 1}, machines * cores, folder, *options, team=team)


def test_a_workers_part_of_an_exchange_does_not_grow_with_the_width(tmp_path):
    narrow, wide = (plan_for("crowd", machines, 1, tmp_path, machines << 20) for machines in (10, 160))
    assert [len(loop["participants"]) for loop in wide["loops"] if loop["name"].startswith("rounds")] == [160, 160]
    for figure in "operations", "blocks", "memory_bytes":
        assert wide["workers"][-1][figure] < 1.5 * narrow["workers"][-1][figure]


@pytest.mark.parametrize("machines", [16, 64])
def test_an_exchange_among_machines_keeps_their_teams(machines, tmp_path):
    plan = plan_for("crowd", machines, 8, tmp_path, machines << 23, team=None)
    assert [worker["team"] for worker in plan["workers"]] == [8] * machines


def test_a_message_that_depends_on_both_ends_crosses_once(tmp_path):
    trace("hub_ranks", 1 << 26).save(tmp_path / "graph")
    command = [find_program(), *"explain graph --machines 16 --cores 1 --workers 16 --after expand".split()]
    text = subprocess.run(command, cwd=tmp_path, stdout=subprocess.PIPE, text=True, check=True).stdout
    assert "route_terms" in text and "route_rows" not in text


@pytest.mark.parametrize("machines", [8, 16])
def test_a_lookup_that_fetches_nothing_does_not_push_a_graph_into_columns(machines, tmp_path):
    trace("hub_ranks", 16_000_000).save(tmp_path / "graph")
    options = f"--machines {machines} --cores 4 --workers {4 * machines} --team 4 --round-trip 2000 --bandwidth 220"
    text = subprocess.run([find_program(), "explain", "graph", *options.split()], cwd=tmp_path, stdout=subprocess.PIPE,
                          text=True, check=True).stdout
    assert f"float64[16000000,4] in {machines} x 1 parts" in text


def test_state_stays_where_it_is_made_though_others_read_it_in_slabs(tmp_path):
    trace("drifting_charges", 1 << 27).save(tmp_path / "graph")
    options = "--machines 64 --cores 4 --workers 256 --team 4 --round-trip 2000 --bandwidth 220 --after expand"
    text = subprocess.run([find_program(), "explain", "graph", *options.split()], cwd=tmp_path, stdout=subprocess.PIPE,
                          text=True, check=True).stdout
    assert set(re.findall(r"= param .* : float64\[(\d+,\d+,512)\]", text)) == {"64,64,512"}


def test_indices_past_32_bits_are_exchanged(tmp_path):
    plan = plan_for("crowd", 64, 1, tmp_path, 1 << 34)
    assert not plan["placement"]["gathers"]
    assert max(worker["memory_bytes"] for worker in plan["workers"]) < 32 * (8 << 34) // 64


@pytest.mark.parametrize("trips", [2, 5000])
def test_a_table_is_copied_to_all_machines_only_for_a_long_loop(trips, tmp_path):
    def fn(key):
        table = ls.shard(ls.random.uniform(ls.random.key(key), (n,)))
        return ls.fori_loop(0, trips, lambda _, x: table[(n * x).astype(np.int32)], table).sum()

    n = 1 << 26
    plan = explain(ls.trace(fn, key=1), {"key": 1}, 16, tmp_path, "--machines", "16")
    assert bool(plan["placement"]["gathers"]) == (trips == 5000)


def test_multigrids_set_up_is_not_taken_for_the_main_loop(tmp_path):
    def fn(A, b):
        return ls.solvers.cg(A, b, M=ls.solvers.amg(A))[0]

    n = 1 << 16
    inputs = {"A": sp.diags([-1.0, 2.0, -1.0], [-1, 0, 1], (n, n), "csr"), "b": np.ones(n)}
    assert explain(ls.trace(fn, **inputs), inputs, 2, tmp_path)["placement"]["loop"] == "cg"


def test_a_plan_that_is_too_large_claims_only_what_it_holds_at_once(tmp_path):
    def fn(x):
        for rows in range(1 << 20, 1 << 19, -1 << 16):
            x = ls.while_loop(lambda x: x.max() > 1, lambda x: x / 2, x[:rows] * x.sum())
        return x

    inputs = {"x": np.ones(1 << 20)}
    roomy, tight = (explain(ls.trace(fn, **inputs), inputs, 1, tmp_path, *options)["workers"][0]
                    for options in ([], ["--memory", "16MiB"]))
    assert tight["array_bytes"] < 0.7 * roomy["array_bytes"]


def test_known_indices_among_all_have_no_list_for_each_pair(tmp_path):
    def fn(sources, targets):
        def step(_, x):
            return ls.segment_sum(x[sources], targets, n).at[sources].min(x[targets])

        return ls.fori_loop(0, 999, step, ls.ones(n)).sum()

    n = 1 << 20
    inputs = dict(zip(("sources", "targets"), np.random.default_rng(0).integers(0, n, (2, 2 * n), np.int32)))
    plan = explain(ls.trace(fn, **inputs), inputs, 128, tmp_path)
    assert not plan["placement"]["gathers"] and 0 < plan["workers"][127]["operations"] < 128


def test_a_transposes_nodes_do_not_grow_with_the_width(tmp_path):
    def fn(key):
        first = ls.random.uniform(ls.random.key(key), (16384, 16384))
        return ls.fori_loop(0, 9, lambda _, x: ls.sort(ls.sort(x, axis=0) * x, axis=1), first).max()

    narrow, wide = (explain(ls.trace(fn, key=1), {"key": 1}, workers, tmp_path) for workers in (40, 160))
    assert 0 < wide["workers"][-1]["operations"] < 1.5 * narrow["workers"][-1]["operations"]


def test_a_tebibyte_of_input_and_500_gb_of_state_fit_64_machines(tmp_path):
    def fn(media):
        def step(_, u):
            u = u + media[0] * sum(ls.roll(u, 1, axis) + ls.roll(u, -1, axis) for axis in range(3)) - media[1] * u
            return u / ls.norm(u.ravel())

        return ls.fori_loop(0, 100, step, ls.ones(media.shape[1:]))

    ls.trace(fn, media=ls.ArrayType((2, 4096, 4096, 4096), np.float64)).save(tmp_path / "graph")
    options = "--json --machines 64 --cores 128 --workers 8192 --memory 2GiB".split()
    plan = json.loads(subprocess.check_output([find_program(), "explain", tmp_path / "graph", *options]))
    assert not plan["placement"]["gathers"] and sum(worker["team"] for worker in plan["workers"]) == 8192
    assert all(worker["memory_bytes"] < worker["team"] << 30 for worker in plan["workers"])


def test_an_array_may_have_four_tebibytes():
    assert ls.trace(lambda x: x.sum(), x=ls.ArrayType((1 << 39,), np.float64)).num_ops == 1
    with pytest.raises(ls.Invalid, match="over the limit of 4 TiB"):
        ls.trace(lambda x: x.sum(), x=ls.ArrayType(((1 << 39) + 1,), np.float64))


def test_coarse_grids_take_fewer_workers(tmp_path):
    plan = plan_for("levels", 32, 8, tmp_path, 1 << 24)
    operations = sorted(worker["operations"] for worker in plan["workers"])
    assert len(operations) == 256 and 0 < 2 * operations[100] < operations[-16]
    assert not plan["placement"]["gathers"]


def test_a_prime_number_of_machines_gets_tiles(tmp_path):
    prime, round_ = (plan_for("cube", machines, 2, tmp_path)["loops"][0] for machines in (61, 64))
    assert prime["link_bytes_per_iteration"] < 1.3 * round_["link_bytes_per_iteration"]


def test_a_plan_does_not_grow_with_the_cores_of_its_machines(tmp_path):
    plans = [plan_for("cube", 64, cores, tmp_path, 1 << 30, team=None) for cores in (8, 32, 128)]
    assert [[worker["team"] for worker in plan["workers"]] for plan in plans] == [[8] * 64, [8] * 256, [32] * 256]
    assert plans[2]["operations"] < 1.5 * plans[1]["operations"] and plans[2]["placement"]["workers"] == 8192


def test_too_many_workers_are_refused(tmp_path, capfd):
    with pytest.raises(subprocess.CalledProcessError):
        plan_for("cube", 65, 128, tmp_path)
    assert "8192" in capfd.readouterr().err
