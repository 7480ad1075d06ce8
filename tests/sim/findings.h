// What a simulation yields: the first broken rule, or the features that it exercised.
//
// A failure starts with the name of its check. These stand outside the workers, and watch packets, blocks and
// allocations:
// - output, logs: the reference's bits. The values that all frontiers have passed are the reference's, in order.
// - trips: every participant counts the reference's instances and iterations, and all have the same digest. For the
//   rounds of an exchange, the reference runs the expanded graph.
// - agreement: no decision or block goes beyond the reference's trip count, and no `exit` comes before it.
// - once: no block runs twice on one path, or on a path that a resume skips. Each block outside a branch runs on every
//   path.
// - window: at most a window of iterations lie between the first sign of their `go` and their last block on any worker.
// - tags: the steps that a worker holds or is being sent never outnumber `Frame::max_steps`.
// - memory: what an executor allocates stays within the plan's `Memory`. A build with a sanitizer skips this.
// - checkpoint: a worker vouches for a checkpoint only after its earlier iterations. A loop has one open at a time.
//   Attempts save the same bytes under the same name.
// - fault: a run fails if and only if the reference does, with its very error and its log up to there.
// - hang: every worker finishes, or gets past the failure, even beside a loop that never ends.
// - plan, peers: the plan passes `partition::verify`, is the same when made again, and lists every peer that is sent
//   to.
//
// cluster/trial.h lists the checks of a whole cluster.
#pragma once

#include <fmt/core.h>

#include <bitset>
#include <stdexcept>
#include <string_view>

namespace loomsplit::sim {

/// The message starts with the check's name, as in "window: ...".
class Violation : public std::runtime_error {
 public:
  using runtime_error::runtime_error;
};

template <class... Args>
void expect(bool ok, fmt::format_string<Args...> format, Args&&... args) {
  if (!ok) [[unlikely]] {
    throw Violation(fmt::format(format, std::forward<Args>(args)...));
  }
}

// clang-format off
#define LOOMSPLIT_SIM_FEATURES(X)                                                                                    \
  /* Of the pruned graph. */                                                                                         \
  X(three_deep) X(loop_in_branch) X(loop_in_condition) X(swapped_state) X(repeated_state) X(passed_state)            \
  X(constant_next) X(captured_next) X(constant_result) X(captured_result) X(constant_predicate)                      \
  X(captured_predicate) X(carried_predicate) X(wide_add_n) X(pad) X(concatenate) X(update_slice) X(unpinned)         \
  X(partly_pinned)                                                                                                   \
  /* Of a plan. */                                                                                                   \
  X(one_worker) X(sixteen_workers) X(several_machines) X(relayed_value) X(posted_value) X(posted_progress) X(unread_post) X(relayed_decision) X(carried_control)       \
  X(tracks) X(exchange) X(output_in_parts) X(strand) X(several_strands) X(rotated) X(early_carrier)                   \
  X(mirror) X(sliced_input) X(overwrite) X(shrunk_window) X(spread_unpinned)                                         \
  X(relayed_exchange) X(relayed_by_grid) X(foreseen) X(small_reserve)                                                \
  /* Of a run. */                                                                                                    \
  X(zero_trips) X(logged) X(fault) X(repeated_packet) X(window_full) X(wide_window_full) X(over_window_plus_one)     \
  X(checkpoint) X(failed_save) X(crash) X(resumed) X(resumed_nested) X(resumed_at_exit) X(resumed_mirror)       \
  X(earlier_fault) X(fault_in_tracks) X(fault_after_resume) X(checkpoint_past_fault) X(logged_past_fault) X(resident) \
  X(resumed_rotated) X(rotated_without_trips) X(group_skipped) X(inner_group_skipped) X(groups_skipped_together)

#define LOOMSPLIT_SIM_ARRAY_FEATURES(X)                                                                              \
  X(divided_state) X(divided_on_two_axes) X(long_sum_in_pieces) X(long_product_in_pieces) X(resumed_divided)     \
  X(known_indices) X(terms_picked) X(edges_sorted) X(tally_in_pieces) X(band) X(rows_in_rounds) X(terms_in_rounds) \
  X(rows_kept) X(one_term) X(owners_terms) X(regridded) X(matrix_spelt_out) \
  X(hubs_in_batches) X(stolen_tiles) \
  X(sorted_in_columns) X(changes_sent) X(resumed_changes) \
  X(relayed_rows) X(several_rounds) X(rounds_after_restart)

#define LOOMSPLIT_SIM_ROW_FEATURES(X) X(stacked_state) X(interleaved_state) X(resumed_stack) X(added_rows)

#define LOOMSPLIT_SIM_HALO_FEATURES(X)                                                                               \
  X(refreshed_mirror) X(refreshed_on_two_axes) X(refreshed_in_inner_loop) X(mirror_leaves_loop)                      \
  X(pipeline) X(leap)                                                                                                \
  X(resumed_after_refresh) X(resumed_between_refreshes) X(resumed_before_refresh) X(resumed_in_short_loop)

#define LOOMSPLIT_SIM_FORECAST_FEATURES(X)                                                                           \
  X(forecast) X(forecast_of_rows) X(forecast_on_hubs) X(forecast_holds_halos) X(forecast_stores) X(resumed_forecast) \
  X(forecast_without_trips) X(lag) X(lag_of_rows) X(lag_resumed_when_odd) X(lag_ends_when_odd)

#define LOOMSPLIT_SIM_CLUSTER_FEATURES(X)                                                                            \
  /* Faults, from `worker_crash` to `etcd_fails`. Those of the scheduler come last. */                               \
  X(worker_crash) X(worker_pause) X(worker_stuck) X(full_cut) X(one_way_cut) X(pair_cut) X(store_outage)             \
  X(pieces_damaged) X(old_messages) X(cancel_asked) X(scheduler_crash) X(scheduler_pause) X(scheduler_deposed)       \
  X(etcd_slow) X(etcd_fails)                                                                                         \
  /* What came of them. */                                                                                           \
  X(fenced_write) X(failed_write) X(unseen_write) X(rejoined) X(late_message) X(late_packet) X(plan_forgotten)       \
  X(shared_worker) X(restarted) X(restarted_nested) X(damaged_checkpoint) X(piece_not_saved) X(submitted_again)      \
  X(cancelled) X(timed_out) X(resumed_by_user) X(program_failed) X(collected) X(long_flat_loop) X(long_outer_loop)   \
  X(spans_machines) X(spans_after_restart) X(spans_shared_workers) X(late_request) X(overtaken) \
  X(saved_in_pieces) X(saved_after_restart) X(saved_again) \
  X(failed_after_restart) X(cut_from_workers) X(cut_from_store) X(workers_gone) X(adopted) X(adopted_again) \
  X(adopted_in_term) X(adopted_finished) X(adopted_fault) X(adopted_checkpoint) X(adopted_resumed) X(not_adopted) \
  X(log_held_back) X(log_dropped) X(let_go) X(partner_elsewhere) X(partner_lost) X(restarted_quick) X(released) \
  X(set_aside) X(took_turns) X(risk_was_true) X(culprit_failed) X(widened) X(left_straggler) X(fault_in_move) \
  X(struck_while_spreading) X(machine_lost) X(partner_lost_too) X(power_lost) X(saved_on_cancel) X(logged_in_pieces) \
  X(row_skipped) \
  /* From here on, only some later ranges of seeds must have them. */ \
  X(lent) X(shrunk_team) X(guest_rank) X(rack_lost) X(notice_given) X(uneven_teams) X(drained) X(stayed_drained) \
  X(waited_for_workers) X(narrowed) X(answer_outlived_term)
// clang-format on

#define LOOMSPLIT_SIM_ENUMERATOR(name) name,
#define LOOMSPLIT_SIM_NAME(name) #name,
enum class Feature {
  LOOMSPLIT_SIM_FEATURES(LOOMSPLIT_SIM_ENUMERATOR) LOOMSPLIT_SIM_ARRAY_FEATURES(LOOMSPLIT_SIM_ENUMERATOR)
      LOOMSPLIT_SIM_ROW_FEATURES(LOOMSPLIT_SIM_ENUMERATOR) LOOMSPLIT_SIM_HALO_FEATURES(LOOMSPLIT_SIM_ENUMERATOR)
          LOOMSPLIT_SIM_FORECAST_FEATURES(LOOMSPLIT_SIM_ENUMERATOR)
              LOOMSPLIT_SIM_CLUSTER_FEATURES(LOOMSPLIT_SIM_ENUMERATOR)
};
constexpr std::string_view kFeatureNames[] = {
    LOOMSPLIT_SIM_FEATURES(LOOMSPLIT_SIM_NAME) LOOMSPLIT_SIM_ARRAY_FEATURES(LOOMSPLIT_SIM_NAME)
        LOOMSPLIT_SIM_ROW_FEATURES(LOOMSPLIT_SIM_NAME) LOOMSPLIT_SIM_HALO_FEATURES(LOOMSPLIT_SIM_NAME)
            LOOMSPLIT_SIM_FORECAST_FEATURES(LOOMSPLIT_SIM_NAME) LOOMSPLIT_SIM_CLUSTER_FEATURES(LOOMSPLIT_SIM_NAME)};

/// What a seed simulates: pinned programs rich in control flow, programs over whole arrays, ones that mostly pass
/// those on, unrolled ones, stencils, descents, or a cluster.
enum class Subject { loops, arrays, idle, rows, halos, forecasts, cluster };

constexpr Subject subject_of(Feature feature) {
  if (feature >= Feature::worker_crash) return Subject::cluster;
  if (feature >= Feature::forecast) return Subject::forecasts;
  if (feature >= Feature::refreshed_mirror) return Subject::halos;
  if (feature >= Feature::stacked_state) return Subject::rows;
  return feature >= Feature::divided_state ? Subject::arrays : Subject::loops;
}

struct Coverage {
  std::bitset<std::size(kFeatureNames)> seen;

  bool has(Feature feature) const { return seen[static_cast<size_t>(feature)]; }
  void note(Feature feature, bool present = true) {
    if (present) seen.set(static_cast<size_t>(feature));
  }
};

}  // namespace loomsplit::sim
