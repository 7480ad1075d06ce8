"""The rules that mutants.py breaks, one at a time."""

from typing import NamedTuple


class Mutant(NamedTuple):
    name: str
    file: str  # A .cpp file under src/.
    edits: dict[str, str]  # Each key must occur exactly once.
    cluster: bool = False  # It takes `simulate --cluster` to notice.
    arrays: bool = False  # Or `simulate --arrays`.
    rows: bool = False  # Or `simulate --rows`.
    halos: bool = False  # Or `simulate --halos`.
    seed: int | None = None  # A rare one that noticed, to try before the search.
    unit: tuple[str, str] | None = None  # The program and the tests that notice, if random programs don't reach it.


CONTROL = "runtime/control_loop.cpp"
DATAFLOW = "runtime/frame_dataflow.cpp"
LEADER = "runtime/leader.cpp"
LIFECYCLE = "runtime/frame_lifecycle.cpp"
EXPAND = "partition/expand/"
COMPUTED = EXPAND + "computed_indices.cpp"
REROLL = "partition/reroll/"
TRAFFIC = "partition/traffic/"
RULES = "graph/layout_rules.cpp"
COPIER = "partition/common/copier.cpp"
GROUPS = "partition/simplify/groups.cpp"
HALOS = "partition/halos/"
ORDER = "runtime/frame_order.cpp"
SCHEDULER = "coordinator/scheduler/"
ADOPTION = SCHEDULER + "adoption.cpp"
REPLAY = "protocol/replay_buffer.cpp"
WORKER = "worker/"
LINE = WORKER + "attempt_line.cpp"
KEEPER = SCHEDULER + "checkpoint_keeper.cpp"
TRANSFERS = SCHEDULER + "checkpoint_transfers.cpp"

MUTANTS = [
    # Deep halos.
    Mutant("mirror_resumes_from_the_start", COPIER, {"box.outside(part.box)": "Box::whole(box.size)"}, halos=True),
    Mutant("mirror_is_saved", COPIER, {"part.mirror = true;": ""}, halos=True),
    Mutant("mirror_refreshed_late", HALOS + "rewrite.cpp", {
        "copies_.policy().period}": "copies_.policy().period + 1}"}, halos=True),
    Mutant("mirror_refreshed_with_old_state", HALOS + "rewrite.cpp", {
        "next = sources_of(graph_, original).front();": "next = original;"}, halos=True),
    Mutant("supplier_is_stale", HALOS + "copies.cpp", {
        "round == policy_.margin": "round == policy_.margin + 1"}, halos=True),
    Mutant("bundled_chains_share_a_result", HALOS + "rewrite.cpp", {"part.start[0] += part.size[0];": ""}, halos=True),
    Mutant("unlike_chains_are_bundled", HALOS + "chains.cpp", {
        "void(std::ranges::copy(constant_bytes(graph, value), back_inserter(words)))": "void()"}, halos=True),
    Mutant("refresh_out_of_phase", DATAFLOW, {
        "(step.tag.iteration + 1) % branch.period": "(step.tag.iteration + 1 + context_.plan.plan.rank) % branch.period"
    }, halos=True),
    Mutant("growing_mirror_never_refreshed", HALOS + "rewrite.cpp", {
        "!is_short && copies_.decays(loop)": "false"}, halos=True),
    Mutant("short_loop_halo_too_thin", HALOS + "copies.cpp", {
        "trip < survey_->trips_of(id)": "trip < std::max(survey_->trips_of(id), 2U) - 1"}, halos=True),
    Mutant("one_trip_too_few", "partition/common/trips.cpp", {
        "== wanted) return trip;\n      for": "== wanted) return trip - (trip > 1);\n      for"}, halos=True),
    Mutant("copy_ignores_layout_rule", COPIER, {
        "factor.divisible ? std::max(box.size[axis], factor.least) : factor.extent": "box.size[axis]"}, halos=True),
    # Order and agreement.
    Mutant("enter_in_any_order", "runtime/tracks.cpp", {"parent_ordinal - first_site_": "sites_.size()"}),
    Mutant("decisions_merge_across", CONTROL, {
        "std::ranges::find(decisions, decision.instance, &wire::Decision::instance)": "decisions.begin()"}),
    Mutant("go_of_any_instance", CONTROL, {
        "std::ranges::find(decisions_, instance_, &wire::Decision::instance)": "decisions_.begin()"}),
    Mutant("stale_decision_wins", CONTROL, {"decision.closed) <= std::tie(": "decision.closed) == std::tie("}),
    Mutant("exit_without_decision", LIFECYCLE, {"if (!goes && decision->closed == 0) return false;": ""}),
    Mutant("dead_arm_untold", DATAFLOW, {"kill_scope(step, holds ? if_false : if_true);": ""}),
    Mutant("digest_ignores_trips", LIFECYCLE, {"sizeof step.tag.iteration,": "0,"}),
    # Tags.
    Mutant("no_watermark", DATAFLOW, {"if (retired_ && tag <= *retired_) return;": ""}),
    Mutant("repeat_is_filed", DATAFLOW, {"if (std::exchange(step.slots[id].arrived, true)) return;": ""}),
    Mutant("skip_unused_values", DATAFLOW, {
        "step.todo += step.scopes[scope].awaited;": "step.todo += linked_.scopes[scope].tasks.size();",
        "if (scope.open) {": "if (false) {"}),
    # The window.
    Mutant("window_per_instance", LEADER, {"decision_.closed = 0;": "decision_.closed = decision_.wanted = 0;"}),
    Mutant("window_per_track", LEADER, {
        "frame.window / frame.tracks": "frame.window", "(max_in_flight_, in_flight)": "(max_in_flight_, 0)"},
           seed=4685),
    Mutant("window_one_too_wide", LEADER, {
        "if (in_flight >= limit_)": "if (in_flight > limit_)", "(max_in_flight_, in_flight)": "(max_in_flight_, 0)"}),
    Mutant("finished_at_the_gate", LIFECYCLE, {
        "control_.finish_iteration();": "",
        "open_scope(step, plan::kBodyScope);": "open_scope(step, plan::kBodyScope); control_.finish_iteration();"}),
    Mutant("progress_of_fastest_child", CONTROL, {"std::ranges::min(below_)": "std::ranges::max(below_)"}),
    Mutant("stale_progress_wins", CONTROL, {"std::max(known, progress.finished)": "progress.finished"}),
    Mutant("sparse_progress", CONTROL, {"wanted_ <= progress()": "wanted_ < progress()"}),
    Mutant("exit_awaits_the_tail", LIFECYCLE, {
        "void FrameRunner::lead() {":
        "void FrameRunner::lead() { if (!*verdict_ && control_.progress() < control_.finished()) return;"}),
    Mutant("control_always_waits", CONTROL, {
        "runs_[*link.carrier] + (is_loop ? 1 : slack_) <= gos_known": "gos_known > 0"}),
    Mutant("decision_awaits_a_finished_loop", CONTROL, {"is_loop ? 1": "is_loop ? 0"}),
    Mutant("decision_awaits_a_later_step", CONTROL, {"early_carrier] < steps;": "early_carrier] <= steps;"}),
    Mutant("two_decisions_wait", CONTROL, {
        " || child.unsent.size() > 1": "", "steps == child.steps_told + 1 && ": ""}, seed=3747),
    Mutant("overtaken_decision_waits", CONTROL, {"overtaken || ": ""}, seed=1923),
    Mutant("no_slack", CONTROL, {"/ kReserveASlack, 1)": "/ kReserveASlack, 0)"}),
    Mutant("inner_decision_awaits_a_later_go", CONTROL, {"child.gos_told <= go;": "child.gos_told <= go + 1;"}),
    Mutant("foreseen_before_its_parent", LIFECYCLE, {"bodies_opened_ <= control_": "bodies_opened_ < control_"}),
    Mutant("foreseen_though_resumed", LIFECYCLE, {" || std::ranges::any_of(context_.start.resumes, is_resumed)": ""}),
    Mutant("foreseen_beyond_the_window", LEADER, {
        " || (goes && !may_release(progress))": "", "(max_in_flight_, in_flight)": "(max_in_flight_, 0)"}),
    Mutant("foreseen_step_decides_again", DATAFLOW, {"if (&step == at_gate_) ": ""}),
    Mutant("relay_holds_another_value", TRAFFIC + "relays.cpp", {
        "relays.try_emplace({value, rank})": "relays.try_emplace({graph[value].rank, rank})"}),
    # Buffers.
    Mutant("overwrite_shared_buffer", DATAFLOW, {" && input.buffer->owners == 1": ""}),
    Mutant("overwrite_before_last_use", DATAFLOW, {"input.uses == 1 && ": ""}),
    Mutant("exit_frees_a_running_block", DATAFLOW, {
        "(context_.space.outputs[output] = ":
            "(step.slots[task.outputs[output]].buffer = context_.space.outputs[output] = ",
        "step.slots[task.outputs[output]].buffer = context_.space.outputs[output];": ""}, seed=1232),
    Mutant("buffers_leak", DATAFLOW, {
        "context_.pool.release(std::exchange(slot.buffer, nullptr));": "slot.buffer = nullptr;"}),
    Mutant("strand_has_no_turns", "runtime/linked_plan.cpp", {
        "linked.strands.at(*task.strand).push_back(id);": "continue;"}),
    Mutant("twins_stay_shared", DATAFLOW, {"if (task.strand) separate_twins(step, task);": ""}),
    Mutant("dead_arm_keeps_inputs", DATAFLOW, {"for (const SlotId slot : dead.reads) drop_use(step, slot);": ""}),
    # The bulletin.
    Mutant("posts_share_a_number", "runtime/linked_plan.cpp",
           {"linked.posted[*post] = slot;": "linked.posted[0] = slot;"}),
    Mutant("unread_post_fills_a_slot", "runtime/linked_plan.cpp", {"*post + 1, LinkedFrame::kUnread": "*post + 1, 0"}),
    Mutant("posted_report_only_rides", "runtime/control_loop.cpp",
           {"if (up && reported_ < wanted_": "if (up && reports_to_ != plan::kEveryone && reported_ < wanted_"}),
    # Checkpoints.
    Mutant("resume_ignores_the_path", LIFECYCLE, {" && candidate.name.path == path": ""}),
    Mutant("late_resume_wakes_nobody", "runtime/executor.cpp", {", {})) frame->wake();": ", {})) (void)frame;"},
           cluster=True),
    Mutant("resume_counts_from_zero", LIFECYCLE, {"resumed ? resume->name.iteration : 0": "0"}),
    Mutant("vouch_with_work_left", LIFECYCLE, {
        "void FrameRunner::retire_steps() {":
        "void FrameRunner::retire_steps() { for (auto& early : steps_) {"
        " if (frame_.carried.empty() && std::exchange(early->marked, false))"
        " context_.host.checkpoint_reached(checkpoint_name(*early)); }"}),
    Mutant("mark_while_saving", LEADER, {"!marking_.may_open() || ": ""}),
    # Failures.
    Mutant("first_met_failure_wins", ORDER, {"context_.failure && *context_.failure <= moment": "context_.failure"}),
    Mutant("frontier_skips_the_body", ORDER, {"awaits_go && ": "false && "}),
    Mutant("frontier_of_any_track", ORDER, {" || step.instance->parent != parent": ""}),
    Mutant("skip_the_failing_step", ORDER, {"failure[first.size() - 1]": "1"}),
    Mutant("failed_block_stays_silent", DATAFLOW, {"if (failure) report_": "if (failure) return report_"}),
    Mutant("tape_stops_at_a_failure", "tape/program.cpp", {"outcome.failure = std::make_exception_ptr(": "throw ("},
           seed=588),
    Mutant("quick_tasks_starve_slow_ones", "runtime/executor.cpp", {"passed_over_ > kMostPassedOver": "false"}),
    # The partitioner.
    Mutant("hoist_what_can_fail", "partition/simplify/invariants.cpp", {"!may_fail(graph, node)": "true"}),
    Mutant("drop_swapped_state", "partition/simplify/invariants.cpp", {
        "editor.current(next[position]) == param": "graph[editor.current(next[position])].op == Op::param"}),
    Mutant("sum_in_another_order", TRAFFIC + "partial_sums.cpp", {" && left.begin % (2 * half) == 0": ""}),
    Mutant("copied_param_stands_still", TRAFFIC + "followers.cpp", {"copier_.carry(mirror, sources.front());": ""}),
    Mutant("rotate_what_can_fail", TRAFFIC + "rotation.cpp", {"may_fail(graph_, node) || ": ""}),
    Mutant("rotate_past_an_operand", TRAFFIC + "rotation.cpp", {
        " && std::ranges::all_of(node.operands, is_there)": ""}),
    Mutant("load_from_the_start", "partition/simplify/loads.cpp", {
        " + static_cast<int64_t>(offset)": ""}),
    Mutant("blocks_ignore_hops", "partition/common/stages.cpp", {
        "remote || broadcast_[operand]": "broadcast_[operand]"}),
    Mutant("parent_lacks_participants", "partition/common/participants.cpp", {
        "in_region[node.region] |= members;": ""}),
    Mutant("one_live_instance", "partition/lower/memory.cpp", {"if (region == kRootRegion) return 1;": "return 1;"}),
    # The scheduler, and the pace of checkpoints.
    Mutant("hear_old_attempts", SCHEDULER + "scheduler.cpp", {
        "addressee.is_executing(message.attempt)":
            "addressee.is_executing({assignment->first, addressee.record().attempts})"}, cluster=True),
    Mutant("ignore_stuck_workers", SCHEDULER + "scheduler.cpp", {"if (worker.stuck) return": "if (false) return"},
           cluster=True),
    Mutant("cut_is_found_pair_by_pair", SCHEDULER + "roll_call.cpp", {"if (!is_fresh(now)) return;": "return;"},
           cluster=True),
    Mutant("forget_running_runs", SCHEDULER + "scheduler.cpp", {"run(id).inherit();": "{}"}, cluster=True),
    Mutant("answer_before_durable", SCHEDULER + "scheduler_calls.cpp", {
        "void Scheduler::reply(Respond respond, Reply reply) {":
            "void Scheduler::reply(Respond respond, Reply reply) { return respond(std::move(reply));"}, cluster=True),
    Mutant("forget_answers", SCHEDULER + "scheduler_requests.cpp", {"ledger.find(ticket.id)": "ledger.find({})"},
           cluster=True),
    Mutant("lose_answers_in_election", SCHEDULER + "ledger.cpp", {
        "for (RequestRecord& record : records) insert(std::move(record));": ""}, cluster=True, seed=8628),
    Mutant("accept_overtaken_tries", SCHEDULER + "leases.cpp", {
        "holder.floor = std::max(holder.floor, lease->born);": "",
        "changes_.undoes_any(aims, lease)": "false"}, cluster=True),
    Mutant("honour_old_leases", SCHEDULER + "leases.cpp", {"lease->scheduler == scheduler_ &&": ""}, cluster=True),
    Mutant("ignore_keys", SCHEDULER + "scheduler_calls.cpp", {"find(user, submission.key)": "find(0)"}, cluster=True),
    Mutant("start_before_durable", SCHEDULER + "run.cpp", {
        "context_.registry.when_durable(in_this_phase([this]": "std::invoke(in_this_phase([this]"}, cluster=True),
    Mutant("keep_damaged_checkpoint", KEEPER, {"kept.name == name": "false"}, cluster=True),
    Mutant("partner_on_the_same_machine", SCHEDULER + "copies.cpp", {"- 1 : own + 1)": "- 1 : own)"},
           cluster=True, seed=3274),
    Mutant("drop_the_old_one_first", KEEPER, {
        "detail().quick_checkpoints.push_back(checkpoint);": "detail().quick_checkpoints = {checkpoint};"},
        cluster=True),
    Mutant("forget_the_durable_level", KEEPER, {"std::ranges::none_of(latest, is_as_new)": "false && is_as_new({})"},
           cluster=True),
    Mutant("give_up_at_the_first_level", TRANSFERS, {"!std::exchange(open->tried_a_level, true)": "false"},
           cluster=True, seed=2514),
    Mutant("exit_without_waiting", LEADER, {"now - *exit_held_since_ < kLongestHeldExit": "false"}, cluster=True,
           seed=1113),
    Mutant("excuse_no_suspect", SCHEDULER + "run.cpp", {"if (context_.suspects.": "if (false && context_.suspects."},
           cluster=True),
    Mutant("release_before_recording", TRANSFERS, {
        "replaced_.push_back(old.claim);": "context_.host.release(old.claim);"}, cluster=True),
    Mutant("release_nothing", TRANSFERS, {"replaced_.push_back(old.claim);": "{}"}, cluster=True),
    Mutant("keep_copies_of_ended_runs", SCHEDULER + "scheduler.cpp", {
        "return record == nullptr || !record->may_execute() || ": "return record == nullptr && "}, cluster=True),
    Mutant("cancel_takes_no_checkpoint", LEADER, {"marking_.wanted || ": ""}, cluster=True),
    Mutant("ignore_complaints", SCHEDULER + "attempt.cpp", {"now >= verdict_at_": "false"}, cluster=True),
    Mutant("log_again_after_restart", SCHEDULER + "log_order.cpp", {
        "if (has_passed(log_, stream, place))": "if (false)"}, cluster=True),
    Mutant("log_ignores_turns", SCHEDULER + "log_order.cpp", {"place.push_back({turn});": ""}, cluster=True),
    Mutant("log_past_the_failure", SCHEDULER + "attempt.cpp", {"std::min(frontier_, fault_->moment)": "frontier_"},
           cluster=True),
    Mutant("first_heard_failure_wins", SCHEDULER + "attempt.cpp", {
        "fault_ && fault_->moment <= fault.moment": "fault_"}, cluster=True),
    Mutant("fail_at_once", SCHEDULER + "attempt.cpp", {" || frontier_ <= fault_->moment": ""}, cluster=True),
    Mutant("checkpoint_loses_values", SCHEDULER + "log_order.cpp", {"  restore();": ""},
           cluster=True),
    Mutant("checkpoints_are_no_roots", SCHEDULER + "stored.cpp", {"append_chunks(part.blob, chunks);": "{}"},
           cluster=True),
    Mutant("outputs_are_no_roots", SCHEDULER + "attempt.cpp", {"coordinator::append_chunks(output, chunks);": "{}"},
           cluster=True),
    Mutant("plans_are_no_roots", SCHEDULER + "plan_cache.cpp", {"coordinator::append_chunks(plan.annex, chunks);": ""},
           cluster=True),
    Mutant("set_aside_unsaved", SCHEDULER + "run_stops.cpp", {"set_aside ? Level::durable :": ""}, cluster=True,
           seed=377),
    Mutant("set_aside_and_forgotten", SCHEDULER + "run_stops.cpp", {
        "reason));\n    wait_again();": "reason));\n    enter(phase::Waiting{});"}, cluster=True),
    Mutant("stop_at_any_checkpoint", SCHEDULER + "run_stops.cpp", {
        "redo > kNegligibleRedo &&": "false &&",
        "!has_lost_room && gathered.span.to >= kStintsAMove * redo": "!has_lost_room"}, cluster=True),
    Mutant("short_loops_save_nothing", LEADER, {"unsaved >= marking_.extra.exit_after": "false"}, cluster=True),
    Mutant("rows_get_no_groups", "partition/partition.cpp", {"= group_loops(source)": "= std::nullopt"}, cluster=True,
           seed=185),
    Mutant("group_exits_before_its_work", LIFECYCLE, {" || leader_->exit_awaits_progress()": ""}, cluster=True,
           seed=185),
    Mutant("groups_show_in_paths", SCHEDULER + "compiled.cpp", {"if (!loops.at(loop).is_group) ": ""}, cluster=True,
           seed=185),
    Mutant("group_loses_late_values", GROUPS, {"{ return values_[id].last_read >= cut; }":
                                               "{ return values_[id].last_read == cut; }"}),
    Mutant("risk_restarts_on_adoption", SCHEDULER + "attempt.cpp", {" - pulse.age": ""}, cluster=True),
    Mutant("make_way_for_ever", SCHEDULER + "setting_aside.cpp", {"waiter.stays_put || ": ""}, cluster=True),
    Mutant("set_aside_until_election", SCHEDULER + "run_adoption.cpp", {"return wait_again();": "return;"},
           cluster=True),
    Mutant("move_to_slow_machine", SCHEDULER + "placement.cpp", {"std::ceil(worker->slowdown - 1)": "0"},
           cluster=True),
    Mutant("never_hand_over", SCHEDULER + "handover.cpp", {"stranded <= served": "true"}, cluster=True),
    Mutant("hand_over_at_a_tie", SCHEDULER + "handover.cpp", {
        "rival.store_shortfall < own_.store_shortfall": "own_.store_shortfall > 0"}, cluster=True),
    # Adoption.
    Mutant("never_adopt", ADOPTION, {"claim.attempt != id_ ||": "true ||"}, cluster=True),
    Mutant("adopt_any_attempt", ADOPTION, {"claim.attempt != id_ ||": ""}, cluster=True),
    Mutant("wait_for_claims_for_ever", ADOPTION, {"if (is_whole()) return false;": "return false;"}, cluster=True),
    Mutant("blame_workers_for_own_pause", SCHEDULER + "scheduler.cpp", {"context_.clock.has_just_woken()": "false"},
           cluster=True),
    Mutant("release_finishers_early", SCHEDULER + "run.cpp", {"attempt().has_finished()": "false"}, cluster=True,
           seed=637),
    Mutant("acknowledge_unsaved_log", SCHEDULER + "run_messages.cpp", {
        "!detail_->has_saved(pending->entries, pending->truncated)": "(pending->entries = 0)"},
        cluster=True),
    Mutant("replay_forgets_values", REPLAY, {"path <= last->second": "true"}, cluster=True),
    Mutant("replay_hides_dropped_values", REPLAY, {"Path& last = dropped_[log_.front().node];": "Path last;"},
           cluster=True),
    Mutant("replay_forgets_fault", REPLAY, {"messages.emplace_back(*std::exchange(fault_, {}));": "{}"}, cluster=True),
    Mutant("replay_forgets_checkpoints", REPLAY, {"messages.emplace_back(part);": "{}"}, cluster=True),
    Mutant("replay_forgets_result", REPLAY, {"messages.emplace_back(*std::exchange(finished_, {}));": "{}"},
           cluster=True),
    Mutant("replay_keeps_its_frontier", REPLAY, {"std::exchange(frontier_, {})": "frontier_"}, cluster=True),
    Mutant("collect_during_replay", SCHEDULER + "attempt.cpp", {"replaying_.insert(rank);": ""}, cluster=True,
           seed=791),
    # The worker.
    Mutant("replay_follows_unsent_messages", LINE, {"unsent_.insert(unsent_.begin(),": "unsent_.insert(unsent_.end(),"},
           cluster=True),
    Mutant("window_stays_full", LINE, {"  unheard_bytes_ = 0;": ""}, cluster=True),
    Mutant("logger_sleeps_on", LINE, {"host_.wake();": "{}"}, cluster=True),
    Mutant("tell_a_scheduler_unasked", WORKER + "worker.cpp", {
        "== 0) end(id);": "== 0) end(id); else attempt->line().hand_to(scheduler, {});"}, cluster=True),
    Mutant("keep_unclaimed_attempts", WORKER + "worker.cpp", {"== 0) end(id);": "== 0) {}"}, cluster=True),
    Mutant("hide_copies_from_successor", WORKER + "shelf.cpp", {": entries_) announce(id, entry);": ": entries_) {}"},
           cluster=True),
    Mutant("half_a_copy_counts", WORKER + "shelf.cpp", {
        "Entry{copy, call.bytes}": "Entry{copy, bytes.size()}"}, cluster=True),
    Mutant("checkpoint_overtakes_log", WORKER + "attempt.cpp", {"if (!log_.empty()) flush_log();": ""}, cluster=True),
    Mutant("finisher_hides_frontier", WORKER + "attempt.cpp", {" || (finished_ && (logs_ || failure_))": ""},
           cluster=True, seed=1535),
    Mutant("wait_for_a_silent_scheduler", WORKER + "scheduler_link.cpp", {
        "kPeriodsUntilSearch = 3": "kPeriodsUntilSearch = 300", ">= kPeriodsUntilLost": ">= 300"}, cluster=True),
    Mutant("release_whole_window", LEADER, {"std::ceil(iterations)": "window_"}, cluster=True),
    Mutant("mark_every_other_iteration", LEADER, {
        "released == saved_iteration_) return;": "released <= saved_iteration_ + 1) return;"}, cluster=True),
    # Saved values.
    Mutant("checkpoint_overtakes_save", "protocol/save_queue.cpp", {
        "if (entries_.empty()) return":
            "if (entries_.empty() || std::holds_alternative<CheckpointPart>(message)) return",
    }, cluster=True),
    Mutant("save_lacks_a_piece", SCHEDULER + "save_order.cpp", {"second.size() < count": "second.size() + 1 < count"},
           cluster=True),
    # Re-rolling.
    Mutant("batch_sums_down_columns", REROLL + "batching.cpp", {"axis : attrs) ++axis;": """axis : attrs)
        axis += node.op != Op::cumsum;"""}, rows=True),
    Mutant("rows_in_any_order", REROLL + "batches.cpp", {"one.index + 1 == other.index": "one.index < other.index"},
           rows=True),
    Mutant("stack_ignores_positions", REROLL + "reroll.cpp", {
        "part_of(graph_[later]).position": "part.position + part.later_positions.size() + 1"}, rows=True),
    Mutant("stack_saves_first_row", LIFECYCLE, {"rows.substr(row * bytes, bytes)": "rows.substr(0, bytes)"}, rows=True),
    Mutant("recompute_differs", COPIER, {
        "copy.operands = std::move(operands);": "copy.operands = operands; if (copy.op == Op::sub) copy.op = Op::add;"},
        rows=True),
    Mutant("update_moves_earlier", "partition/lower/blocks.cpp", {
        "blocks_.keys[other].stage > key.stage": "blocks_.keys[other].stage < key.stage"}, rows=True),
    # Whole arrays.
    Mutant("cut_inside_a_leaf", "partition/layout/cuts.cpp", {"cut -= cut % factor.granule;": "{}"}, arrays=True,
           seed=579),
    Mutant("piece_of_one_column", RULES, {"factors.factors[rank - 1].least = 2;": ""}, arrays=True),
    Mutant("summed_column_becomes_row", RULES, {"rounds && kept < axis": "false"}, arrays=True),
    Mutant("halo_from_wrong_place", EXPAND + "pieces.cpp", {"part.within(sent)": "Box::whole(part.size)"}, arrays=True),
    Mutant("check_only_one_piece", EXPAND + "checks.cpp", {"rank] : pieces)": "rank] : pieces.last(1))"}, arrays=True),
    Mutant("checks_never_interleave", EXPAND + "checks.cpp", {"if (lie_end_to_end(": "if (true || lie_end_to_end("},
           arrays=True),
    Mutant("pieces_saved_at_origin", EXPAND + "expand.cpp", {
        "ports[port].cell.box}": "Box::whole(ports[port].cell.box.size)}"}, arrays=True),
    Mutant("window_stays_put", "partition/common/recipe.cpp", {"window[axis].shift += moved;": ""}, arrays=True),
    Mutant("box_update_only_sets", "partition/simplify/boxes.cpp", {"if (node_.op != Op::scatter) {": "if (false) {"},
           arrays=True),
    Mutant("every_tile_has_the_point", EXPAND + "points.cpp", {
        "emitter.integer(outside)}": "emitter.integer(0)}"}, arrays=True),
    Mutant("points_are_written_to_a_whole_grid", EXPAND + "points.cpp", {
        "{operands[0], places, operands[2]}": "{operands[0], operands[1], operands[2]}"}, arrays=True),
    Mutant("machines_total_the_first_slice", EXPAND + "operations.cpp", {
        "emitter_.slice(value, part,": "emitter_.slice(value, Box::whole(part.size),"}, arrays=True),
    Mutant("every_slab_is_the_first", EXPAND + "pieces.cpp", {
        "emitter_.slice(value, slab.box,": "emitter_.slice(value, Box::whole(slab.box.size),"}, arrays=True),
    Mutant("joined_halo_is_cut_at_its_start", TRAFFIC + "slices.cpp", {
        "box.within(joined)": "Box::whole(box.size)"}, halos=True),
    Mutant("totals_ahead_stand_still", EXPAND + "operations.cpp", {"row.start[axis] = index;": ""}, arrays=True),
    Mutant("early_halo_starts_at_the_corner", TRAFFIC + "early_halos.cpp", {
        ".back()}, slice_attrs(own))": ".back()}, slice_attrs(Box::whole(own.size)))"}, halos=True),
    Mutant("early_halo_stands_still", TRAFFIC + "early_halos.cpp", {
        "copier.carry(mirror, std::exchange(part, mirror));": "part = mirror;"}, halos=True),
    Mutant("derived_box_is_cut_at_its_start", COPIER, {"part.within(box)": "Box::whole(part.size)"}, halos=True),
    Mutant("table_is_passed_backwards", EXPAND + "operations.cpp", {
        "cells.subspan(1)) table": "cells.subspan(1) | std::views::reverse) table"}, arrays=True),
    Mutant("sum_starts_anew", EXPAND + "operations.cpp", {"cell.box.start[factor] > 0": "false"}, arrays=True),
    # Indices.
    Mutant("trust_known_indices", "partition/layout/indices.cpp", {"return signs.margins >= 0;": "return true;"},
           arrays=True),
    Mutant("segments_count_from_end", "partition/layout/pattern.cpp", {"is_segments(node.op) || ": ""}, arrays=True),
    Mutant("reuse_other_rows", EXPAND + "row_lists.cpp", {"{op, operands, attrs}, var": "{op, operands, {}}, var"},
           arrays=True),
    Mutant("list_leaves_its_loop", EXPAND + "row_lists.cpp", {"ranges::max(operands": "ranges::min(operands"},
           arrays=True),
    Mutant("senders_out_of_turn", EXPAND + "known_indices.cpp", {
        "    return all;": "    return {all.rbegin(), all.rend()};"}, arrays=True),
    Mutant("relay_hears_one_list", EXPAND + "forest.cpp", {"lists_.concatenate(lists, 0, rank)": "lists[0]"},
           arrays=True),
    Mutant("long_rows_are_left_out", EXPAND + "known_indices.cpp", {
        "cuts.back() = rows.end": "cuts.front() = sharers.cuts[1]"}, arrays=True),
    Mutant("recipe_ignores_shifts", "partition/layout/term_recipe.cpp", {
        "(*tie)->offset != 0 || (*tie)->scale != 1 ||": ""}, arrays=True),
    Mutant("seams_stay_unsorted", "partition/layout/column_sort.cpp", {
        "seams = in_order(each": "seams = (each"}, arrays=True),
    Mutant("ties_lose_their_order", "partition/layout/column_sort.cpp", {
        "by_key(ordered_by(entries, entries.places))": "by_key(entries)"}, arrays=True),
    Mutant("changes_are_forgotten", TRAFFIC + "changes.cpp", {"copier_.carry(last, copy);": ""}, arrays=True),
    Mutant("merge_float_terms", "graph/scatter_form.cpp", {
        "scatter != Op::scatter && !rounds": "scatter != Op::scatter"}, arrays=True),
    Mutant("offers_out_of_turn", EXPAND + "known_indices.cpp", {
        "{so_far, offer.rows}": "{offer.rows, so_far}"}, arrays=True),
    Mutant("tables_out_of_turn", EXPAND + "operations.cpp", {
        "{tables[first], tables[next]}": "{tables[next], tables[first]}"}, arrays=True, seed=4674),
    Mutant("bands_start_at_zero", "partition/layout/pattern.cpp", {"leading->base * (size / extent)": "0"},
           arrays=True),
    Mutant("cut_inside_a_tally_leaf", RULES, {"granule = tally_of(node).leaf": "granule = 1"}, arrays=True),
    Mutant("strays_pass", COMPUTED, {"is_segments(node_.op) ? 0 : -size": "-size"}, arrays=True),
    Mutant("rounds_skip_a_row", COMPUTED, {
        "ahead, step, most_requested": "ahead + 1, step, most_requested"}, arrays=True),
    Mutant("one_reader_asks", COMPUTED, {"Op::bit_or": "Op::bit_and"}, arrays=True),
    Mutant("turns_start_late", COMPUTED, {"lists_.slice(before,": "lists_.slice(through,"}, arrays=True),
    Mutant("no_room_for_dealt_terms", COMPUTED, {"direct + divide_up(turns_, std::ssize(senders_))": "direct"},
           arrays=True),
    Mutant("own_terms_are_dealt", "kernels/parcels.cpp", {"owner == form.owner || ": ""}, arrays=True),
    Mutant("parcels_are_cut_short", "runtime/frame_dataflow.cpp", {
        "used_part(view(step, id))": "used_part(view(step, id)).substr(0, 64)"}, arrays=True),
    Mutant("rounds_take_checkpoints", "runtime/tracks.cpp", {"linked.plan->is_rounds ?": "false ?"}, arrays=True),
    # Rules that random programs don't reach.
    Mutant("failure_goes_ahead_of_group", GROUPS, {" && !may_fail(graph_, node)": ""},
           unit=("partition_test", "Groups.*")),
    Mutant("batch_moves_failures", REROLL + "alike.cpp", {" || may_fail(graph_, node)": ""},
           unit=("partition_test", "Reroll.ABatchMovesNothingThatCanFail")),
    Mutant("batch_across_depths", REROLL + "alike.cpp", {
        "share_a_block(id, operand) ? kinds_[operand]": "false ? id + operand"},
        unit=("partition_test", "Reroll.WhatLeavesEarlyIsNotBatchedWithItsReaders")),
    Mutant("butterfly_skips_a_short_run", TRAFFIC + "sum_route.cpp", {
        "run < std::min(first + group,": "run + hub % stride < std::min(first + group,"},
        unit=("partition_test", "PartialSums.EveryHubOfAnyButterflyAddsInTheSameOrder")),
    Mutant("speed_over_a_moment", LEADER, {"std::exchange(newer_, {now, progress})": "newer_ = {now, progress}"},
           unit=("runtime_test", "Leader.ReportsThatArriveTogetherDoNotOpenTheWindow")),
    Mutant("pace_by_the_past_alone", LEADER, {"least_limit_, most_limit_": "least_limit_, window_"},
           unit=("runtime_test", "Leader.MarksIterationsThatGetSlowAfterManyQuickOnes")),
    Mutant("failed_loop_is_under_way", SCHEDULER + "attempt.cpp", {"if (fault_) std::erase_if": "if (0) std::erase_if"},
           unit=("coordinator_test", "LaterLoop.*")),
    Mutant("collect_while_adopting", SCHEDULER + "run.cpp", {"if (in<phase::Adopting>() || (in<": "if ((in<"},
           unit=("coordinator_test", "Adoptions.*")),
]
