#include "sim/cluster/courier.h"

#include <algorithm>

#include "store/digest.h"

namespace loomsplit::sim::cluster {

using namespace coordinator;

void Courier::read(Request request, Term::Respond respond) {
  // A scheduler that has been replaced may not know it yet, and still gets calls.
  std::vector<Term*> terms;
  std::ranges::copy_if(stage_.terms, std::back_inserter(terms), &Term::alive);
  if (terms.empty()) return respond(std::nullopt);
  prepare_(request);
  // A drill counts on its run starting at once.
  const bool may_be_lost = stage_.requests_stray || !request.ticket || request.ticket->lease;
  stage_.random.among(terms)->call(std::move(request), [=, this](std::optional<Reply> reply) {
    respond(may_be_lost && stage_.random.chance(0.05) ? std::nullopt : std::move(reply));
  });
}

void Courier::change(Request request, double impatience, Term::Respond respond) {
  request.ticket = Ticket{.id = store::digest_of(std::to_string(++stage_.requests)), .lease = lease_};
  attempt(std::move(request), impatience, std::move(respond));
}

void Courier::attempt(Request request, double impatience, Term::Respond respond) {
  const auto hear = [=, this](const std::optional<Reply>& reply) mutable {
    Duration pause = 5ms;
    if (reply) {
      const auto& [answer, lease] = std::get<Settled>(*reply);
      request.ticket->lease = lease_ = lease;
      stage_.coverage.note(Feature::overtaken, lease.overtaken > 0);
      if (answer) return respond(decode_reply(*answer));
    } else {
      request.ticket->note_no_answer();
      lease_.reset();
      if (stage_.random.chance(impatience)) return respond(std::nullopt);
      stage_.coverage.note(Feature::submitted_again, std::holds_alternative<call::Submit>(request.call));
      pause = 500ms;
    }
    stage_.world.after(stage_.world.delay(pause), [=, this] { attempt(request, impatience, respond); });
  };
  if (stage_.requests_stray && stage_.random.chance(0.3)) {
    deliver_late(request);
    if (stage_.random.chance(0.5)) return Term::Respond(hear)(std::nullopt);
  }
  read(std::move(request), hear);
}

void Courier::deliver_late(Request request) {
  const Duration delay = from_seconds(stage_.random.among({0.05, 2.0, 10.0}) * stage_.random.fraction());
  stage_.world.after(delay, [this, request = std::move(request)] {
    stage_.coverage.note(Feature::late_request);
    read(request, [](const std::optional<Reply>&) {});
  });
}

}  // namespace loomsplit::sim::cluster
