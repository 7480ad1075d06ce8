#include "coordinator/scheduler/checkpoints/save_request.h"

#include <algorithm>

namespace loomsplit::coordinator {
namespace {

using runtime::CheckpointName;
using Quick = Whereabouts::Quick;
using Step = Verdict::Step;
using enum Saved;

constexpr int kRoundsInAWait = 60;
/// Twice what a scheduler without a majority takes.
constexpr Duration kToStandDown = std::chrono::seconds(10);

class Judge {
 public:
  Judge(const SaveRequest& request, const Whereabouts& at) : request_(request), at_(at) {}

  Verdict operator()(const CheckpointName& name) const {
    if (request_.asker == Asker::status || request_.asker == Asker::durable_status)
      return {is_safe_now(name) ? yes : not_yet};
    if (terms_.safety == Safety::outlasts_leavers && at_.time_to_replace && !is_stored(name)) {
      if (is_held(name, Holding::twice)) return {yes};
      if (waited_ < *at_.time_to_replace) return {not_yet, waited_ >= kWeakenedFor ? Step::take_fresh_one : Step::none};
    }
    return in_store(name);
  }

  Verdict operator()(const SaveRequest::Pause& /*pause*/) const {
    if (waited_ >= kLongestWaitForStore) return {given_up};
    const CheckpointName& last = at_.paused_at.value();
    if (at_.is_being_stored(last)) return {not_yet};
    const bool needs_store = terms_.safety == Safety::stored;
    bool has_last = is_stored(last);
    std::optional<Verdict> awaited;
    for (const Quick& quick : at_.quick) {
      if (!is_latest(quick)) continue;
      const CheckpointName& name = quick.checkpoint.name;
      has_last |= stands_for(name, last);
      if (!needs_store) {
        if (quick.is_in_transfer && (!quick.checkpoint.counts || name == last)) return {not_yet};
        continue;
      }
      const Verdict verdict = in_store(name);
      if (verdict.saved == given_up) return verdict;
      if (verdict.saved == not_yet && (!awaited || verdict.step != Step::none)) awaited = verdict;
    }
    if (awaited) return *awaited;
    // If the store is down with most coordinators, this scheduler is about to go. The next would know neither the
    // checkpoint nor, once that has ended, the attempt.
    if (!needs_store && at_.cannot_record && waited_ < kToStandDown) return {not_yet};
    return {has_last && (terms_.safety == Safety::spread || !at_.cannot_record) ? yes : given_up};
  }

  Verdict operator()(const SaveRequest::Until& until) const {
    if (is_saved_since(at_.detail, until.age, until.under_way)) return {yes};
    return at_.now < until.deadline ? Verdict{not_yet, Step::take_fresh_one} : Verdict{given_up};
  }

 private:
  bool is_stored(const CheckpointName& name) const { return covers(at_.detail.checkpoints, name); }

  bool is_held(const CheckpointName& name, Holding least) const {
    return std::ranges::any_of(at_.quick, [&](const Quick& quick) {
      return quick.checkpoint.counts && stands_for(quick.checkpoint.name, name) && quick.holding >= least &&
             (quick.is_on_record || terms_.safety != Safety::outlasts_a_loss);
    });
  }

  bool is_safe_now(const CheckpointName& name) const {
    const auto is_on_record = [&](const Checkpoint& durable) {
      return stands_for(durable.name, name) && std::ranges::count(at_.being_recorded, durable.name) == 0 &&
             std::ranges::count(at_.unrecorded, durable.name) == 0;
    };
    return std::ranges::any_of(at_.detail.checkpoints, is_on_record) ||
           (terms_.safety != Safety::stored && is_held(name, Holding::twice_but_stopping));
  }

  /// It can be read now, and no other checkpoint supersedes it.
  bool is_latest(const Quick& quick) const {
    const auto is_newer = [&](const auto& other) { return supersedes(other.name, quick.checkpoint.name); };
    const auto is_held_and_newer = [&](const Quick& other) {
      return other.holding != Holding::lost && is_newer(other.checkpoint);
    };
    return quick.holding != Holding::lost && std::ranges::none_of(at_.quick, is_held_and_newer) &&
           std::ranges::none_of(at_.detail.checkpoints, is_newer);
  }

  Verdict in_store(const CheckpointName& name) const {
    if (waited_ >= kLongestWaitForStore) return {is_stored(name) ? yes : given_up};
    const bool is_patient = waited_ < terms_.patience;
    if (is_stored(name)) return {at_.is_being_stored(name) || (!at_.unrecorded.empty() && is_patient) ? not_yet : yes};
    bool lacks_holders = false;
    for (const Quick& quick : at_.quick) {
      if (quick.checkpoint.is_given_up() || !stands_for(quick.checkpoint.name, name)) continue;
      if (!quick.is_settled && !quick.is_in_transfer) continue;
      if (quick.holding != Holding::lost) return by_rounds();
      lacks_holders = true;
    }
    return {lacks_holders && is_patient && at_.may_hear_of_holders ? not_yet : given_up};
  }

  Verdict by_rounds() const {
    const auto& [is_under_way, is_anothers_turn, refused_at] = at_.rounds;
    if (is_under_way) return {not_yet, Step::store};
    const Instant deadline = request_.since + terms_.patience;
    if (at_.now >= deadline && refused_at + time_between_rounds(request_.asker) >= deadline) return {given_up};
    return {not_yet, terms_.takes_turns && is_anothers_turn ? Step::none : Step::store};
  }

  const SaveRequest& request_;
  const Whereabouts& at_;
  const SaveTerms terms_ = terms_of(request_.asker);
  const Duration waited_ = at_.now - request_.since;
};

}  // namespace

bool Whereabouts::is_being_stored(const CheckpointName& name) const {
  const auto will_do = [&](const CheckpointName& other) { return stands_for(other, name); };
  return std::ranges::any_of(being_recorded, will_do) ||
         (!covers(detail.checkpoints, name) && std::ranges::any_of(being_written, will_do));
}

Verdict judge(const SaveRequest& request, const Whereabouts& whereabouts) {
  return std::visit(Judge(request, whereabouts), request.work);
}

Duration time_between_rounds(Asker asker) { return terms_of(asker).patience / kRoundsInAWait; }

}  // namespace loomsplit::coordinator
