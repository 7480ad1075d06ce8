// How the scheduler makes each changing request take effect at most once, and never late.
#include <algorithm>

#include "base/codec.h"
#include "coordinator/scheduler/scheduler.h"

namespace loomsplit::coordinator {
namespace {

RunId run_changed_by(const Request& request) {
  return std::visit(
      [](const auto& call) -> RunId {
        if constexpr (requires { call.run; }) return call.run;
        return 0;
      },
      request.call);
}

/// Lists what a request changes. A run that its caller may not see is no part of that.
struct AimsOf {
  Context& context;
  const Caller& caller;
  using Aims = std::vector<Aim>;

  static Aim at_run(RunId run, Bytes outcome) { return {fmt::format("run {}", run), std::move(outcome)}; }
  static Bytes key_of(const std::string& user, const std::string& key) { return fmt::format("key {} {}", user, key); }
  static Aim at_limits(const std::string& user, const UserLimits& limits) {
    return {"limits " + user, codec::encode(limits)};
  }

  Aims if_visible(RunId run, Bytes outcome) const {
    const RunRecord* record = context.registry.find(run);
    if (record == nullptr || !(caller.admin || record->user == caller.user)) return {};
    return {at_run(run, std::move(outcome))};
  }

  Aims operator()(const call::Cancel& cancel) const { return if_visible(cancel.run, "cancelled"); }
  Aims operator()(const call::Resume& resume) const { return if_visible(resume.run, "resumed"); }

  Aims operator()(const call::Erase& erase) const {
    Aims aims = if_visible(erase.run, "erased");
    if (aims.empty()) return aims;
    const RunRecord& record = context.registry.at(erase.run);
    aims.push_back({key_of(record.user, record.key), "freed"});
    return aims;
  }

  /// A repeated key leaves its run as it is, so only deleting the run undoes that.
  Aims operator()(const call::Submit& submit) const {
    Aims aims;
    for (const NewRun& run : submit.runs) {
      Aim& aim = aims.emplace_back(key_of(caller.user, run.key));
      if (context.registry.find(caller.user, run.key) != nullptr) aim.outcome = "in use";
    }
    return aims;
  }

  /// Undraining a machine undrains its workers too.
  Aims operator()(const call::Drain& drain) const {
    const Worker* worker = context.pool.find(drain.name);
    return {
        {"machine " + (worker != nullptr ? worker->hello.machine : drain.name), drain.drained ? "drained" : "in use"}};
  }

  Aims operator()(const call::Limits& limits) const {
    return limits.replacement ? Aims{at_limits(limits.user, *limits.replacement)} : Aims{};
  }

  /// A key that is already as the request wants it is only expected.
  Aims operator()(const call::Apply& apply) const {
    auto outcomes = apply.write.values;
    outcomes.insert(apply.write.expected.begin(), apply.write.expected.end());
    Aims aims;
    for (const auto& [key, value] : outcomes) aims.push_back({"record " + key, codec::encode(value)});
    if (apply.write.newcomer && !apply.write.keeps_limits) aims.push_back(at_limits(*apply.write.newcomer, {}));
    return aims;
  }

  Aims operator()(const auto& /*call*/) const { return {}; }
};

/// An answer is saved with its effect, and the figures of each loop on each worker could outgrow any transaction.
void leave_out_loops(Reply& reply) {
  if (auto* view = std::get_if<RunView>(&reply); view != nullptr && view->report) view->report->loops = {};
}

/// An earlier scheduler's lease can be ahead of this one's age, which starts from the last that was saved.
double age_to_keep_from(const Ticket& ticket, double age) {
  if (!ticket.first_lease) return age;
  return std::clamp(seconds_of(ticket.first_lease->issued), age, age + to_seconds(kRequestsKeptFor));
}

Bytes try_later(std::string why) { return encode(Problem{ErrorKind::unavailable, std::move(why)}); }

}  // namespace

void Scheduler::settle(Request request, Respond respond) {
  const std::string& user = request.caller.user;
  const Ticket& ticket = *request.ticket;
  Ledger& ledger = context_.registry.ledger();
  const std::vector<Aim> aims = std::visit(AimsOf{context_, request.caller}, request.call);
  if (ledger.is_due() || leases_.must_yield(user, ticket.lease, aims)) {
    held_.emplace_back(std::move(request), std::move(respond));
    return;
  }
  const auto conclude = [&](Bytes answer) {
    reply(std::move(respond), Settled{std::move(answer), leases_.renew(ticket.lease)});
  };
  const bool is_timely = leases_.use(user, ticket);
  if (const RequestRecord* earlier = ledger.find(ticket.id)) return conclude(earlier->answer);
  if (ticket.first_lease && seconds_of(ticket.first_lease->issued) < context_.registry.requests_kept_since()) {
    return conclude(try_later("the request was first sent so long ago that the cluster no longer knows its outcome"));
  }
  const auto* recall = std::get_if<call::Recall>(&request.call);
  const bool is_refused = recall != nullptr && recall->refusal;
  // This answer claims nothing, so it needn't wait for etcd.
  if (!is_timely && !is_refused) return respond(Settled{.lease = leases_.replace(user, ticket.lease)});
  if (recall != nullptr && !is_refused) return conclude(encode(std::monostate{}));
  if (ledger.is_full(user)) return conclude(try_later(fmt::format("user '{}' makes changes too quickly", user)));

  if (is_timely && leases_.is_overtaken(*ticket.lease, aims)) {
    return respond(Settled{.lease = leases_.reserve(*ticket.lease, aims)});
  }
  leases_.release(aims);

  Reply outcome = is_refused ? Reply(*recall->refusal) : carry_out(request);
  if (!std::holds_alternative<Problem>(outcome)) leases_.note_change(*ticket.lease, aims);
  leave_out_loops(outcome);
  Bytes answer = encode(outcome);
  // A refusal is remembered too, or a second copy of this try could succeed.
  if (const auto* problem = std::get_if<Problem>(&outcome); !problem || problem->kind != ErrorKind::unavailable) {
    ledger.add({.id = ticket.id,
                .user = user,
                .age = age_to_keep_from(ticket, context_.registry.age()),
                .run = run_changed_by(request),
                .answer = answer});
  }
  conclude(std::move(answer));
}

void Scheduler::settle_held() {
  // In this order, none of them voids another.
  std::ranges::stable_sort(held_, {},
                           [](const auto& held) { return held.first.ticket->lease.value_or(Lease{}).issued; });
  for (auto& [request, respond] : std::exchange(held_, {})) settle(std::move(request), std::move(respond));
}

std::monostate Scheduler::answer(const Caller& /*caller*/, const call::Recall& /*recall*/) { return {}; }

Lease Scheduler::answer(const Caller& /*caller*/, const call::Renew& renew) { return leases_.renew(renew.lease); }

std::monostate Scheduler::answer(const Caller& /*caller*/, const call::VoidLeases& call) {
  leases_.void_all(call.user);
  return {};
}

/// While `read_under` is current, the ledger knows of every write that the reads can have missed.
JsonText Scheduler::answer(const Caller& caller, call::Apply& apply) {
  Ledger& ledger = context_.registry.ledger();
  Write& write = apply.write;
  require(write.values.size() <= kMaxKeysInWrite, "a write has at most {} keys", kMaxKeysInWrite);
  const auto has_changed = [&](const auto& read) { return ledger.contradicts(read.first, read.second); };
  if (!leases_.is_current(apply.read_under) || std::ranges::any_of(write.expected, has_changed)) {
    fail(ErrorKind::unavailable, "the user or the array may have been changed at the same time");
  }
  if (write.chunks) check_quota(caller.user, *write.chunks);
  for (auto& [key, value] : write.values) ledger.write(key, std::move(value), context_.registry.age());
  if (write.newcomer) {
    if (!write.keeps_limits) context_.registry.edit_cluster().limits.erase(*write.newcomer);
    context_.slots.forget_usage(*write.newcomer);
    context_.stored_bytes.erase(*write.newcomer);
    context_.registry.set_usage(context_.stored_bytes);
    context_.counted_chunks.erase(*write.newcomer);
  }
  return std::move(write.answer);
}

}  // namespace loomsplit::coordinator
