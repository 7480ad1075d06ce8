"""Mutants of the scheduler."""

from .mutant import WITH_ABSENCE, WITH_KEPT_PLANS, WITH_RACKS, WITH_RESHUFFLES, WITH_TEAMS, Mutant

SCHEDULER = "coordinator/scheduler/"
RECORDS = SCHEDULER + "records/"
FLEET = SCHEDULER + "fleet/"
PLANS = SCHEDULER + "plans/"
CHECKPOINTS = SCHEDULER + "checkpoints/"
PLACEMENT = SCHEDULER + "placement/"
RUNS = SCHEDULER + "runs/"
QUEUE = SCHEDULER + "queue/"
ADOPTION = RUNS + "adoption.cpp"
KEEPER = CHECKPOINTS + "checkpoint_keeper.cpp"
SECURING = CHECKPOINTS + "checkpoint_securing.cpp"
TRANSFERS = CHECKPOINTS + "checkpoint_transfers.cpp"

BY_PROMISE = {
    "bounded_memory": [
        Mutant("release_nothing", TRANSFERS, {"replaced_.push_back(old.claim);": "{}"}, "cluster", seed=170),
        Mutant("keep_copies_of_ended_runs", SCHEDULER + "scheduler.cpp", {
            "return record == nullptr || !record->may_execute() || ": "return record == nullptr && "}, "cluster"),
        Mutant("lenders_bring_no_memory", PLACEMENT + "slots.cpp", {
            "assignment.bytes +=": "if (worker == teams_[rank].front()) assignment.bytes +=",
        }, unit=("coordinator_test", "Lending.*")),
        Mutant("lenders_are_asked_for_no_memory", RUNS + "attempt.cpp", {
            "{rank, plan_->ranks[rank].bytes_each(":
            "{rank, &worker != member.worker ? 0 : plan_->ranks[rank].bytes_each("}, "cluster", seed=WITH_TEAMS),
        Mutant("shrunk_teams_lack_memory", RUNS + "attempt.cpp", {
            "{rank, plan_->ranks[rank].bytes_each(member.team.size())": "{rank, plan_->ranks[rank].bytes_a_worker()",
        }, "cluster", seed=WITH_KEPT_PLANS),
        Mutant("loans_never_end", RUNS + "attempt.cpp", {
            "if (!worker->connected())": "if (!worker->connected() || worker != member.worker)",
        }, "cluster", seed=WITH_TEAMS),
        Mutant("loans_end_before_the_head", RUNS + "attempt.cpp", {
            "returning, member.worker}": "returning, worker}"}, unit=("coordinator_test", "Lending.*")),
        Mutant("teams_copies_take_no_room", FLEET + "room.cpp", {
            "worker->machine->holds_a_teams_copy()": "false"}, unit=("coordinator_test", "Lending.*")),
        Mutant("teams_span_machines", PLACEMENT + "chooser_shapes.cpp", {
            " && keeps_teams_whole(*plan, workers)": ""}, unit=("coordinator_test", "Teams.*")),
    ],
    "no_hang": [
        Mutant("ignore_stuck_workers", SCHEDULER + "scheduler.cpp", {
            "if (worker.stuck) return": "if (false) return"}, "cluster", seed=79),
        Mutant("forget_running_runs", SCHEDULER + "scheduler.cpp", {"run(id).inherit();": "{}"}, "cluster"),
        Mutant("ignore_complaints", RUNS + "attempt.cpp", {"now >= verdict_at_": "false"}, "cluster"),
        Mutant("wait_for_the_store_for_ever", CHECKPOINTS + "save_request.cpp", {
            "if (waited_ >= kLongestWaitForStore) return {is_stored(name) ? yes : given_up};": "",
        }, unit=("coordinator_test", "HeldRoom.*")),
        Mutant("guests_speak_as_their_hosts", SCHEDULER + "scheduler.cpp", {
            "deliver(ranks[berth],": "deliver(ranks[0],"}, "cluster", seed=WITH_KEPT_PLANS),
        Mutant("adopt_without_a_rank", ADOPTION, {
            "std::ranges::none_of(teams(plan.ranks.size()), &Team::empty)": "true",
        }, unit=("coordinator_test", "Comebacks.*")),
        Mutant("never_hand_over", FLEET + "handover.cpp", {"stranded <= served": "true"}, "cluster"),
        Mutant("wait_for_claims_for_ever", ADOPTION, {"if (is_whole()) return false;": "return false;"}, "cluster"),
    ],
    "true_state": [
        Mutant("keep_damaged_checkpoint", KEEPER, {"kept.name == name": "false"}, "cluster", seed=92),
    ],
    "keeps_progress": [
        Mutant("partner_on_the_same_machine", CHECKPOINTS + "partners.cpp", {
            "return (beyond + (target": "if (place < count) return place; return (beyond + (target",
        }, "cluster", seed=WITH_RACKS),
        Mutant("partner_in_the_same_rack", CHECKPOINTS + "copies.cpp", {
            "choose(Apart::racks)": "choose(Apart::machines)"}, "cluster", seed=WITH_RACKS),
        Mutant("drop_the_old_one_first", KEEPER, {
            "detail().quick_checkpoints.push_back(checkpoint);": "detail().quick_checkpoints = {checkpoint};",
        }, "cluster"),
        Mutant("forget_the_durable_level", KEEPER, {
            "std::ranges::none_of(latest, is_as_new)": "false && is_as_new({})"}, "cluster"),
        Mutant("give_up_at_the_first_level", TRANSFERS, {
            "!std::exchange(open->tried_a_level, true)": "false"}, "cluster", seed=2404),
        Mutant("mend_off_the_record", TRANSFERS, {
            "detail_->save();  // The next scheduler": "// The next scheduler",
        }, unit=("coordinator_test", "Mending.*")),
        Mutant("release_before_recording", TRANSFERS, {
            "replaced_.push_back(old.claim);": "context_.host.release(old.claim);"}, "cluster"),
        Mutant("leave_without_notice", SCHEDULER + "scheduler.cpp", {
            "run(id).heeds_notice() || ": ""}, "cluster", seed=WITH_KEPT_PLANS),
        Mutant("leave_before_the_adoption", RUNS + "run_adoption.cpp", {
            "adopting == nullptr ||": "true ||"}, "cluster", seed=WITH_ABSENCE),
        Mutant("free_the_one_on_record", TRANSFERS, {"(is_recorded || !is_on_record(older))": "true"},
               unit=("coordinator_test", "Levels.TheOneOnRecord*")),
        Mutant("set_aside_unsaved", RUNS + "run_stops.cpp", {
            "stopping.stop.purpose == Purpose::move && planner_": "planner_"}, "cluster", seed=633),
        Mutant("pile_up_writes", SECURING, {
            "if (round_ || context_.now() < next_round_)": "if (context_.now() < next_round_)",
        }, unit=("coordinator_test", "Preserving.*")),
        Mutant("stop_at_any_checkpoint", RUNS + "run_stops.cpp", {
            "redo > kNegligibleRedo &&": "false &&",
            " && gathered.span.to >= kStintsAMove * redo) return": ") return",
        }, "cluster", seed=1049),
    ],
    "ends_rightly": [
        Mutant("excuse_no_suspect", RUNS + "run.cpp", {
            "if (context_.suspects.": "if (false && context_.suspects."}, "cluster"),
        Mutant("forget_absent_workers", RUNS + "run_starts.cpp", {
            "placement.usable() < context_.pool.all().size()": "false"}, "cluster", seed=WITH_RESHUFFLES),
        Mutant("first_heard_failure_wins", RUNS + "attempt.cpp", {
            "fault_ && fault_->moment <= fault.moment": "fault_"}, "cluster"),
        Mutant("fail_at_once", RUNS + "attempt.cpp", {" || frontier_ <= fault_->moment": ""}, "cluster"),
    ],
    "logged_once": [
        Mutant("log_again_after_restart", RUNS + "log_order.cpp", {
            "if (has_passed(log_, stream, place))": "if (false)"}, "cluster"),
        Mutant("log_ignores_turns", RUNS + "log_order.cpp", {"place.push_back({turn});": ""}, "cluster"),
        Mutant("log_past_the_failure", RUNS + "attempt.cpp", {
            "std::min(frontier_, fault_->moment)": "frontier_"}, "cluster"),
        Mutant("checkpoint_loses_values", RUNS + "log_order.cpp", {"  restore();": ""}, "cluster", seed=326),
        Mutant("acknowledge_unsaved_log", RUNS + "run_messages.cpp", {
            "!detail_->has_saved(pending->entries, pending->truncated)": "(pending->entries = 0)"}, "cluster"),
    ],
    "saved_once": [
        Mutant("save_lacks_a_piece", RUNS + "save_order.cpp", {
            "second.size() < count": "second.size() + 1 < count"}, "cluster"),
    ],
    "durable": [
        Mutant("answer_before_durable", SCHEDULER + "scheduler_calls.cpp", {
            "void Scheduler::reply(Respond respond, Reply reply) {":
                "void Scheduler::reply(Respond respond, Reply reply) { return respond(std::move(reply));",
        }, "cluster"),
        Mutant("checkpoints_are_no_roots", RECORDS + "stored.cpp", {
            "append_chunks(part.blob, chunks);": "{}"}, "cluster"),
        Mutant("outputs_are_no_roots", RUNS + "attempt.cpp", {
            "coordinator::append_chunks(output, chunks);": "{}"}, "cluster", seed=91),
        Mutant("plans_are_no_roots", PLANS + "plan_cache.cpp", {
            "coordinator::append_chunks(plan.annex, chunks);": ""}, "cluster"),
        Mutant("collect_during_replay", RUNS + "attempt.cpp", {
            "replaying_.insert(rank);": ""}, "cluster", seed=791),
        Mutant("collect_while_adopting", RUNS + "run.cpp", {
            "if (in<phase::Adopting>() || (in<": "if ((in<"}, unit=("coordinator_test", "Adoptions.*")),
    ],
    "one_effect": [
        Mutant("forget_answers", SCHEDULER + "scheduler_requests.cpp", {
            "ledger.find(ticket.id)": "ledger.find({})"}, "cluster"),
        Mutant("lose_answers_in_election", RECORDS + "ledger.cpp", {
            "for (RequestRecord& record : records) insert(std::move(record));": ""}, "cluster", seed=WITH_RESHUFFLES),
        Mutant("ignore_keys", SCHEDULER + "scheduler_calls.cpp", {"find(user, submission.key)": "find(0)"}, "cluster"),
    ],
    "never_late": [
        Mutant("accept_overtaken_tries", RECORDS + "leases.cpp", {
            "holder.floor = std::max(holder.floor, lease->born);": "",
            "changes_.undoes_any(aims, lease)": "false",
        }, "cluster"),
        Mutant("honour_old_leases", RECORDS + "leases.cpp", {"lease->scheduler == scheduler_ &&": ""}, "cluster"),
    ],
    "fenced": [
        Mutant("hear_old_attempts", SCHEDULER + "scheduler.cpp", {
            "addressee.is_executing(message.attempt)":
                "addressee.is_executing({assignment->first, addressee.record().attempts})",
        }, "cluster", seed=72),
        Mutant("start_before_durable", RUNS + "run_starts.cpp", {
            "context_.registry.when_durable(in_this_phase([this]": "std::invoke(in_this_phase([this]"}, "cluster"),
        Mutant("adopt_any_attempt", ADOPTION, {"claim.attempt.whole() != id_ ||": ""}, "cluster", seed=2480),
    ],
    "short_stall": [
        Mutant("survivors_lose_their_ranks", PLACEMENT + "lineup.cpp", {
            "by_name.find(seating_.ranks[rank].machine)": "by_name.end()"}, "cluster", seed=WITH_KEPT_PLANS),
        Mutant("cut_is_found_pair_by_pair", FLEET + "roll_call.cpp", {
            "if (!is_fresh(now)) return;": "return;"}, "cluster"),
    ],
    "outlives_scheduler": [
        Mutant("hand_over_at_a_tie", FLEET + "handover.cpp", {
            "rival.store_shortfall < own_.store_shortfall": "own_.store_shortfall > 0"}, "cluster"),
        Mutant("never_adopt", ADOPTION, {"claim.attempt.whole() != id_ ||": "true ||"}, "cluster"),
        Mutant("blame_workers_for_own_pause", SCHEDULER + "scheduler.cpp", {
            "context_.clock.has_just_woken()": "false"}, "cluster", seed=1757),
        Mutant("release_finishers_early", RUNS + "run.cpp", {
            "attempt().has_finished()": "false"}, "cluster", seed=637),
    ],
    "gets_its_turn": [
        Mutant("set_aside_and_forgotten", RUNS + "run_stops.cpp", {
            "reason));\n  wait_again();": "reason));\n  dismiss_workers();\n  enter(phase::Waiting{});"}, "cluster"),
        Mutant("make_way_for_ever", QUEUE + "setting_aside.cpp", {"waiter.stays_put || ": ""}, "cluster", seed=281),
        Mutant("set_aside_until_election", RUNS + "run_adoption.cpp", {
            "return wait_again();": "return;"}, "cluster", seed=201),
        Mutant("move_to_slow_machine", PLACEMENT + "placement.cpp", {
            "std::ceil(worker->slowdown - 1)": "0"}, "cluster", seed=WITH_RESHUFFLES),
        Mutant("return_to_an_outgrown_plan", PLACEMENT + "choice.cpp", {
            "comeback.is_outgrown() &&": "false &&",
        }, unit=("coordinator_test", "Moves.ARunThatANewMachine*")),
        Mutant("drain_to_nowhere", RUNS + "run_drains.cpp", {
            "(context_.pool, context_.pool.sound(context_.now(), id_)":
            "(context_.pool, context_.pool.ordered()"}, "cluster", seed=WITH_RESHUFFLES),
        Mutant("move_holds_no_room", SCHEDULER + "scheduler.cpp", {
            " || run->is_moving()": ""}, unit=("coordinator_test", "Room.*")),
        Mutant("move_holds_room_for_ever", RUNS + "run_starts.cpp", {
            "return context_.now() - since <= kLongestTurn;": "return since < Instant::max();",
        }, unit=("coordinator_test", "Room.*")),
        Mutant("undone_drain_moves", RUNS + "run_drains.cpp", {
            "return call_off_stop();": "return;"}, unit=("coordinator_test", "Moves.ADrainThatIsUndone*")),
        Mutant("move_forgets_its_lineup", RUNS + "run_stops.cpp", {
            "  add_latest(record.moves,": "  planner_->comeback.release();\n  add_latest(record.moves,",
        }, unit=("coordinator_test", "Moves.ARunThatHasStopped*")),
        Mutant("keep_ranks_on_slow_machine", PLACEMENT + "lineup.cpp", {
            " * worker.slowdown": ""}, "cluster", seed=105),
    ],
    "true_status": [
        Mutant("groups_show_in_paths", RECORDS + "compiled.cpp", {
            "if (!loops.at(loop).is_group) ": ""}, "cluster", seed=185),
        Mutant("risk_restarts_on_adoption", RUNS + "attempt.cpp", {" - pulse.age": ""}, "cluster", seed=857),
        Mutant("risk_counts_the_unrecorded", CHECKPOINTS + "save_request.cpp", {
            "(quick.is_on_record ||": "(true ||"}, unit=("coordinator_test", "Levels.OneThatIsNotOnRecord*")),
        Mutant("failed_loop_is_under_way", RUNS + "attempt.cpp", {
            "if (fault_) std::erase_if": "if (0) std::erase_if"}, unit=("coordinator_test", "LaterLoop.*")),
    ],
}
