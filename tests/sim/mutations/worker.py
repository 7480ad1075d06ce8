"""Mutants of the worker, and of its line to the scheduler."""

from .mutant import WITH_ABSENCE, WITH_TEAMS, Mutant

REPLAY = "protocol/replay_buffer.cpp"
WORKER = "worker/"
LINE = WORKER + "attempt_line.cpp"

BY_PROMISE = {
    "bounded_memory": [
        Mutant("keep_unclaimed_attempts", WORKER + "worker.cpp", {"== 0) end(id);": "== 0) {}"}, "cluster"),
        Mutant("keep_unclaimed_loans", WORKER + "worker.cpp", {
            "== 0) end(loan.attempt);": "== 0) {}"}, "cluster", seed=WITH_TEAMS),
    ],
    "no_hang": [
        Mutant("replay_forgets_result", REPLAY, {
            "messages.emplace_back(*std::exchange(finished_, {}));": "{}"}, "cluster"),
        Mutant("window_stays_full", LINE, {"  unheard_bytes_ = 0;": ""}, "cluster"),
        Mutant("logger_sleeps_on", LINE, {"host_.wake();": "{}"}, "cluster"),
        Mutant("finisher_hides_frontier", WORKER + "attempt.cpp", {
            " || (finished_ && (logs_ || failure_))": ""}, "cluster", seed=1535),
    ],
    "true_state": [
        Mutant("half_a_copy_counts", WORKER + "shelf.cpp", {
            "Entry{copy, call.bytes,": "Entry{copy, bytes,"}, "cluster"),
        Mutant("overlapping_writes_count", WORKER + "shelf.cpp", {
            "!intersects(": "true || !intersects("}, unit=("worker_test", "ArrivingCopy.*")),
        Mutant("earlier_try_counts", WORKER + "shelf.cpp", {
            " && entry->second.copy == copy": ""}, unit=("worker_test", "ArrivingCopy.*")),
        Mutant("write_counts_as_it_begins", WORKER + "shelf.cpp", {
            "begun.add(range);": "begun.add(range);\n  entries_.at(call.copy).missing_bytes -= bytes;",
            "  entry->second.missing_bytes -= bytes;": ""}, unit=("worker_test", "ArrivingCopy.*")),
    ],
    "keeps_progress": [
        Mutant("replay_forgets_checkpoints", REPLAY, {"messages.emplace_back(part);": "{}"}, "cluster"),
        Mutant("orphans_drop_their_copies", WORKER + "worker.cpp", {
            "{ end_attempts(); }": "{ end_all(); }"}, "cluster", seed=WITH_ABSENCE),
        Mutant("leave_for_want_of_a_scheduler", WORKER + "worker.cpp", {
            "&& claims().empty())": "&& (!scheduler || claims().empty()))"}, "cluster", seed=WITH_ABSENCE),
        Mutant("hide_copies_from_successor", WORKER + "shelf.cpp", {
            ": entries_) announce(id, entry);": ": entries_) {}"}, "cluster"),
    ],
    "ends_rightly": [
        Mutant("replay_forgets_fault", REPLAY, {"messages.emplace_back(*std::exchange(fault_, {}));": "{}"}, "cluster"),
    ],
    "logged_once": [
        Mutant("replay_forgets_values", REPLAY, {"path <= last->second": "true"}, "cluster"),
        Mutant("replay_hides_dropped_values", REPLAY, {
            "Path& last = dropped_[log_.front().node];": "Path last;"}, "cluster"),
        Mutant("replay_keeps_its_frontier", REPLAY, {"std::exchange(frontier_, {})": "frontier_"}, "cluster"),
        Mutant("replay_follows_unsent_messages", LINE, {
            "unsent_.insert(unsent_.begin(),": "unsent_.insert(unsent_.end(),"}, "cluster"),
        Mutant("checkpoint_overtakes_log", WORKER + "attempt.cpp", {"if (!log_.empty()) flush_log();": ""}, "cluster"),
    ],
    "saved_once": [
        Mutant("checkpoint_overtakes_save", "protocol/save_queue.cpp", {
            "if (entries_.empty()) return":
                "if (entries_.empty() || std::holds_alternative<CheckpointPart>(message)) return",
        }, "cluster"),
    ],
    "fenced": [
        Mutant("tell_a_scheduler_unasked", WORKER + "worker.cpp", {
            "== 0) end(id);": "== 0) end(id); else attempt->line().hand_to(scheduler, {});"}, "cluster"),
    ],
    "short_stall": [
        Mutant("speak_for_a_stopped_neighbour", WORKER + "scheduler_link.cpp", {
            "host_.now() < contact.at.load() + kContactLasts && ": ""}, "cluster", seed=WITH_TEAMS),
    ],
    "outlives_scheduler": [
        Mutant("lenders_claim_no_seat", WORKER + "worker.cpp", {
            "claims = loans();": "claims;"}, "cluster", seed=WITH_TEAMS),
        Mutant("wait_for_a_silent_scheduler", WORKER + "scheduler_link.cpp", {
            "kPeriodsUntilSearch = 3": "kPeriodsUntilSearch = 300", ">= kPeriodsUntilLost": ">= 300"}, "cluster"),
    ],
}
