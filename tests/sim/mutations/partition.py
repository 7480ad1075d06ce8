"""Mutants of the partitioner, and of the rules and kernels that it relies on."""

from .mutant import Mutant

EXPAND = "partition/expand/"
COMPUTED = EXPAND + "computed_indices.cpp"
ROUTES = "kernels/routes.cpp"
REROLL = "partition/reroll/"
TRAFFIC = "partition/traffic/"
RULES = "graph/layout_rules.cpp"
COPIER = "partition/common/copier.cpp"
GROUPS = "partition/simplify/groups.cpp"
HALOS = "partition/halos/"
FORECAST = "partition/forecast/"

BY_PROMISE = {
    "exact": [
        Mutant("wrong_guess_is_kept", FORECAST + "rewrite.cpp", {
            "{trusting, right}": "{trusting, trusting}"}, "forecasts"),
        Mutant("stand_ins_are_kept", FORECAST + "rewrite.cpp", {"{trusting, right}": "{right, right}"}, "forecasts"),
        Mutant("arrays_lag_at_the_exit", FORECAST + "rewrite.cpp", {
            "judged(Op::bit_not, {goes_on})": "judged(Op::bit_not, {lags_})"}, "forecasts"),
        Mutant("lagging_arrays_are_saved", "runtime/leader.cpp", {
            "whole_every_ != 0": "whole_every_ > 1"}, "forecasts"),
        Mutant("one_guess_is_checked", FORECAST + "rewrite.cpp", {
            "all = all ? judged(Op::bit_and, {*all, same}) : same;": "all = all ? *all : same;"}, "forecasts"),
        Mutant("head_runs_only_at_the_start", FORECAST + "rewrite.cpp", {
            "add_priming(primed,": "add_priming(copier_.constant(DType::boolean, 1),"}, "forecasts"),
        Mutant("mirror_refreshed_late", HALOS + "rewrite.cpp", {
            "copies_.policy().period}": "copies_.policy().period + 1}"}, "halos"),
        Mutant("mirror_refreshed_with_old_state", HALOS + "rewrite.cpp", {
            "next = sources_of(graph_, original).front();": "next = original;"}, "halos"),
        Mutant("supplier_is_stale", HALOS + "copies.cpp", {
            "round == policy_.margin": "round == policy_.margin + 1"}, "halos"),
        Mutant("bundled_chains_share_a_result", HALOS + "rewrite.cpp", {"part.start[0] += part.size[0];": ""}, "halos"),
        Mutant("unlike_chains_are_bundled", HALOS + "chains.cpp", {
            "void(std::ranges::copy(constant_bytes(graph, value), back_inserter(words)))": "void()"}, "halos"),
        Mutant("growing_mirror_never_refreshed", HALOS + "rewrite.cpp", {
            "!is_short && copies_.decays(loop)": "false"}, "halos"),
        Mutant("short_loop_halo_too_thin", HALOS + "copies.cpp", {
            "trip < survey_->trips_of(id)": "trip < std::max(survey_->trips_of(id), 2U) - 1"}, "halos"),
        Mutant("one_trip_too_few", "partition/common/trips.cpp", {
            "== wanted) return trip;\n      for": "== wanted) return trip - (trip > 1);\n      for"}, "halos"),
        Mutant("copy_ignores_layout_rule", COPIER, {
            "factor.divisible && factor.granule == 1 ? std::max(box.size[axis], factor.least) : factor.extent":
                "box.size[axis]"}, "halos"),
        Mutant("relay_holds_another_value", TRAFFIC + "relays.cpp", {
            "relays.try_emplace({value, rank})": "relays.try_emplace({graph[value].rank, rank})"}),
        Mutant("drop_swapped_state", "partition/simplify/invariants.cpp", {
            "editor.current(next[position]) == param": "graph[editor.current(next[position])].op == Op::param"}),
        Mutant("sum_in_another_order", TRAFFIC + "partial_sums.cpp", {" && left.begin % (2 * half) == 0": ""}),
        Mutant("copied_param_stands_still", TRAFFIC + "followers.cpp", {"copier_.carry(mirror, sources.front());": ""}),
        Mutant("rotate_past_an_operand", TRAFFIC + "rotation.cpp", {
            " && std::ranges::all_of(node.operands, is_there)": ""}),
        Mutant("load_from_the_start", "partition/simplify/loads.cpp", {" + static_cast<int64_t>(offset)": ""}),
        Mutant("group_loses_late_values", GROUPS, {
            "{ return values_[id].last_read >= cut; }": "{ return values_[id].last_read == cut; }"}),
        Mutant("batch_sums_down_columns", REROLL + "batching.cpp", {
            "axis : attrs) ++axis;": "axis : attrs) axis += node.op != Op::cumsum;"}, "rows"),
        Mutant("rows_in_any_order", REROLL + "batches.cpp", {
            "one.index + 1 == other.index": "one.index < other.index"}, "rows"),
        Mutant("recompute_differs", COPIER, {
            "copy.operands = std::move(operands);":
                "copy.operands = operands; if (copy.op == Op::sub) copy.op = Op::add;",
        }, "rows"),
        Mutant("update_moves_earlier", "partition/lower/blocks.cpp", {
            "blocks_.keys[other].stage > key.stage": "blocks_.keys[other].stage < key.stage"}, "rows"),
        Mutant("cut_inside_a_leaf", "partition/layout/cuts.cpp", {
            "cut -= cut % factor.granule;": "{}"}, "arrays", seed=579),
        Mutant("piece_of_one_column", RULES, {"factors.factors[rank - 1].least = 2;": ""}, "arrays"),
        Mutant("summed_column_becomes_row", RULES, {"rounds && kept < axis": "false"}, "arrays"),
        Mutant("halo_from_wrong_place", EXPAND + "pieces.cpp", {
            "part.within(sent)": "Box::whole(part.size)"}, "arrays"),
        Mutant("window_stays_put", "partition/common/recipe.cpp", {"window[axis].shift += moved;": ""}, "arrays"),
        Mutant("box_update_only_sets", "partition/simplify/boxes.cpp", {
            "if (node_.op != Op::scatter) {": "if (false) {"}, "arrays"),
        Mutant("every_tile_has_the_point", EXPAND + "points.cpp", {
            "emitter.integer(outside)}": "emitter.integer(0)}"}, "arrays"),
        Mutant("points_are_written_to_a_whole_grid", EXPAND + "points.cpp", {
            "{operands[0], places, operands[2]}": "{operands[0], operands[1], operands[2]}"}, "arrays"),
        Mutant("machines_total_the_first_slice", EXPAND + "operations.cpp", {
            "emitter_.slice(value, part,": "emitter_.slice(value, Box::whole(part.size),"}, "arrays"),
        Mutant("every_slab_is_the_first", EXPAND + "pieces.cpp", {
            "emitter_.slice(value, slab.box,": "emitter_.slice(value, Box::whole(slab.box.size),"}, "arrays"),
        Mutant("joined_halo_is_cut_at_its_start", TRAFFIC + "slices.cpp", {
            "box.within(joined)": "Box::whole(box.size)"}, "halos"),
        Mutant("totals_ahead_stand_still", EXPAND + "operations.cpp", {"row.start[axis] = index;": ""}, "arrays"),
        Mutant("early_halo_starts_at_the_corner", TRAFFIC + "early_halos.cpp", {
            ".back()}, slice_attrs(own))": ".back()}, slice_attrs(Box::whole(own.size)))"}, "halos"),
        Mutant("early_halo_stands_still", TRAFFIC + "early_halos.cpp", {
            "copier.carry(mirror, std::exchange(part, mirror));": "part = mirror;"}, "halos"),
        Mutant("derived_box_is_cut_at_its_start", COPIER, {"part.within(box)": "Box::whole(part.size)"}, "halos"),
        Mutant("table_is_passed_backwards", EXPAND + "operations.cpp", {
            "cells) {\n      const NodeId places": "cells | std::views::reverse) { const NodeId places"}, "arrays"),
        Mutant("each_batch_counts_anew", EXPAND + "batched_scatter.cpp", {
            "counts && !has_one_batch": "counts && !has_one_batch && !band"}, "arrays"),
        Mutant("members_overwrite_what_others_read", "tape/team_order.cpp", {
            "(earlier.writes || access.writes)": "earlier.writes"}, "arrays"),
        Mutant("members_apply_all_terms_at_once", "kernels/shared_scatter.cpp", {
            "named[part] |= survey[part]": "named[part] &= survey[part]"}, "arrays"),
        Mutant("last_members_failure_counts", "tape/team_program.cpp", {
            "< moment_of(first)": "<= moment_of(first)"}, "arrays"),
        Mutant("shifted_stores_lose_a_rows_end", "tape/x86_memory.cpp", {
            "vmovups(ptr[rax + last * size], carried);": ""}, unit=("tape_test", "Lowered.StoresBypass*")),
        Mutant("stores_past_the_caches_lack_a_fence", "tape/x86_generator.cpp", {
            "sfence();": "nop();"}, unit=("tape_test", "Lowered.OnlyFarStores*")),
        Mutant("members_ignore_earlier_rounds", "tape/team_order.cpp", {"return rounds;": "return 0;"}, "arrays"),
        Mutant("tiles_overtake_their_neighbours", "tape/team_order.cpp", {
            "std::ranges::find(theirs, turns, &Leg::progress) - theirs.begin()": "0"}, "arrays"),
        Mutant("last_turns_reads_are_forgotten", "tape/team_order.cpp", {
            " && at != lasts[round[at].statement]": ""}, unit=("tape_test", "Fusion.*InATeam:ResidentLoop.*")),
        Mutant("rims_end_with_their_tiles", "tape/pipeline_draft.cpp", {
            "of_reader.before[axis] - shift": "-shift"}, unit=("tape_test", "Pipelines.RandomStencils*")),
        Mutant("pipeline_overwrites_what_rims_read", "tape/pipeline_draft.cpp", {
            "&draft_.loops[other] != &loop": "other == SIZE_MAX"}, unit=("tape_test", "Pipelines.RandomStencils*")),
        Mutant("weave_runs_before_its_neighbours", "tape/weaves.cpp", {
            "ring.last_writer >= group.first": "ring.last_writer > group.end"}, unit=("tape_test", "Weaves.*")),
        Mutant("leap_passes_the_exit", "runtime/frame_leaps.cpp", {
            "predicates.begin() + 1": "predicates.begin() + 2"}, "halos"),
        Mutant("stolen_tile_stays_free", "tape/tile_pool.cpp", {
            "fetch_and(~bit)": "fetch_and(owner == member ? ~bit : ~0U)"}, "arrays"),
        Mutant("values_move_from_under_wider_reads", "tape/team_places.cpp", {
            "values_[value].is_fixed = true": "values_[value].is_fixed = false"}, "arrays"),
        Mutant("a_stay_leaves_buffers_in_place", "runtime/frame_stays.cpp", {
            "round = 0; stay &&": "round = 1; stay &&"}, "arrays"),
        Mutant("known_indices_have_no_hubs", "partition/layout/indices.cpp", {
            "return *has_hubs_;": "return false;"}, "arrays"),
        Mutant("sum_starts_anew", EXPAND + "operations.cpp", {"cell.box.start[factor] > 0": "false"}, "arrays"),
        Mutant("segments_count_from_end", "partition/layout/pattern.cpp", {"is_segments(node.op) || ": ""}, "arrays"),
        Mutant("reuse_other_rows", EXPAND + "row_lists.cpp", {
            "{op, operands, attrs}, var": "{op, operands, {}}, var"}, "arrays"),
        Mutant("list_leaves_its_loop", EXPAND + "row_lists.cpp", {
            "ranges::max(values": "ranges::min(values"}, "arrays"),
        Mutant("senders_out_of_turn", EXPAND + "known_indices.cpp", {
            "all[owner].push_back(": "all[owner].insert(all[owner].begin(), "}, "arrays"),
        Mutant("relay_hears_one_list", EXPAND + "forest.cpp", {
            "lists_.concatenate(lists, 0, rank)": "lists[0]"}, "arrays"),
        Mutant("long_rows_are_left_out", EXPAND + "known_indices.cpp", {
            "cuts.back() = rows.end": "cuts.front() = sharers.cuts[1]"}, "arrays"),
        Mutant("recipe_ignores_shifts", "partition/layout/term_recipe.cpp", {
            "(*tie)->offset != 0 || (*tie)->scale != 1 ||": ""}, "arrays"),
        Mutant("seams_stay_unsorted", "partition/layout/column_sort.cpp", {
            "seams = in_order(each": "seams = (each"}, "arrays"),
        Mutant("ties_lose_their_order", "partition/layout/column_sort.cpp", {
            "by_key(ordered_by(entries, entries.places))": "by_key(entries)"}, "arrays"),
        Mutant("changes_are_forgotten", TRAFFIC + "changes.cpp", {"copier_.carry(last, copy);": ""}, "arrays"),
        Mutant("merge_float_terms", "graph/scatter_form.cpp", {
            "scatter != Op::scatter && !rounds": "scatter != Op::scatter"}, "arrays"),
        Mutant("offers_out_of_turn", EXPAND + "known_indices.cpp", {
            "{so_far, offer.rows}": "{offer.rows, so_far}"}, "arrays"),
        Mutant("tables_out_of_turn", EXPAND + "operations.cpp", {
            "{tables[first], tables[next]}": "{tables[next], tables[first]}"}, "arrays", seed=4674),
        Mutant("bands_start_at_zero", "partition/layout/pattern.cpp", {
            "leading->base * (size / extent)": "0"}, "arrays"),
        Mutant("cut_inside_a_tally_leaf", RULES, {"granule = tally_of(node).leaf": "granule = 1"}, "arrays"),
        Mutant("rounds_skip_one", COMPUTED, {"{emitter_.integer(1), rank}": "{emitter_.integer(2), rank}"}, "arrays"),
        Mutant("rows_of_any_table_are_kept", COMPUTED, {"key.push_back(owner.value)": "(void)owner"}, "arrays"),
        Mutant("no_room_for_uneven_rounds", COMPUTED, {
            "round_ + (looks_up_ ? std::ssize(askers_) : 0)": "round_ / 2"}, "arrays"),
        Mutant("own_terms_come_last", ROUTES, {"begin <= before && before < end": "round == 0"}, "arrays"),
        Mutant("rows_stay_listed", ROUTES, {"note_listed(owner, false);": ""}, "arrays"),
        Mutant("busy_readers_get_no_more_rounds", ROUTES, {
            "std::max(most, counts_of(callee).for_all)": "most + 0"}, "arrays"),
        Mutant("repeated_parts_count", "runtime/arrivals.cpp", {
            "if (part.is_whole || (": "if (part.is_whole) part.arrived = 0;\n  if (("}, "arrays"),
        Mutant("butterfly_skips_a_short_run", TRAFFIC + "sum_route.cpp", {
            "run < std::min(first + group,": "run + hub % stride < std::min(first + group,",
        }, unit=("partition_test", "PartialSums.EveryHubOfAnyButterflyAddsInTheSameOrder")),
    ],
    "agreement": [
        Mutant("parent_lacks_participants", "partition/common/participants.cpp", {
            "in_region[node.region] |= members;": ""}),
    ],
    "bounded_memory": [
        Mutant("replies_take_no_room", "partition/lower/replies.cpp", {
            "frame.tasks[*cause].invites.push_back(id);": ""}, "arrays"),
        Mutant("one_live_instance", "partition/lower/memory.cpp", {
            "if (region == kRootRegion) return 1;": "return 1;"}),
    ],
    "no_hang": [
        Mutant("blocks_ignore_hops", "partition/common/stages.cpp", {
            "remote || broadcast_[operand]": "broadcast_[operand]"}),
    ],
    "no_idle_wait": [
        Mutant("batch_across_depths", REROLL + "alike.cpp", {
            "share_a_block(id, operand) ? kinds_[operand]": "false ? id + operand",
        }, unit=("partition_test", "Reroll.WhatLeavesEarlyIsNotBatchedWithItsReaders")),
    ],
    "true_state": [
        Mutant("mirror_resumes_from_the_start", COPIER, {"box.outside(part.box)": "Box::whole(box.size)"}, "halos"),
        Mutant("mirror_is_saved", COPIER, {"part.mirror = true;": ""}, "halos"),
        Mutant("stack_ignores_positions", REROLL + "reroll.cpp", {
            "part_of(graph_[later]).position": "part.position + part.later_positions.size() + 1"}, "rows"),
        Mutant("pieces_saved_at_origin", EXPAND + "expand.cpp", {
            "ports[port].cell.box}": "Box::whole(ports[port].cell.box.size)}"}, "arrays"),
    ],
    "keeps_progress": [
        Mutant("rows_get_no_groups", "partition/partition.cpp", {
            "= group_loops(source)": "= std::nullopt"}, "cluster", seed=185),
    ],
    "ends_rightly": [
        Mutant("hoist_what_can_fail", "partition/simplify/invariants.cpp", {"!may_fail(graph, node)": "true"}),
        Mutant("rotate_what_can_fail", TRAFFIC + "rotation.cpp", {"may_fail(graph_, node) || ": ""}),
        Mutant("check_only_one_piece", EXPAND + "checks.cpp", {"rank] : pieces)": "rank] : pieces.last(1))"}, "arrays"),
        Mutant("checks_never_interleave", EXPAND + "checks.cpp", {
            "if (lie_end_to_end(": "if (true || lie_end_to_end("}, "arrays"),
        Mutant("trust_known_indices", "partition/layout/indices.cpp", {
            "return signs.margins >= 0;": "return true;"}, "arrays"),
        Mutant("strays_pass", COMPUTED, {"is_segments(node_.op) ? 0 : -size": "-size"}, "arrays"),
        Mutant("failure_goes_ahead_of_group", GROUPS, {
            " && !may_fail(graph_, node)": ""}, unit=("partition_test", "Groups.*")),
        Mutant("batch_moves_failures", REROLL + "looks.cpp", {
            " || may_fail(graph, node)": ""}, unit=("partition_test", "Reroll.ABatchMovesNothingThatCanFail")),
    ],
}
