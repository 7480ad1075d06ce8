// One checkpoint on its way to partners or the store, from the orders to the record.
#include <algorithm>
#include <cstring>

#include "coordinator/scheduler/checkpoints/checkpoint_keeper.h"
#include "protocol/passes.h"
#include "store/digest.h"

namespace loomsplit::coordinator {
namespace {

/// Workers that can't write to their partners, as behind a firewall, don't try each time.
constexpr Duration kNoPartnersFor = std::chrono::minutes(1);
constexpr Duration kJustBegun = std::chrono::milliseconds(250);
/// Smaller copies count as a part of one.
constexpr double kBytesOfAWholeWriter = 1 << 20;
/// All ranks wait for those that send, so mending more than one in so many costs as much as a fresh checkpoint.
constexpr size_t kRanksForAMendedOne = 3;
/// Heartbeats and other runs share the link.
constexpr Duration kLongestBurst = std::chrono::milliseconds(25);

/// A small part of an iteration, which waits for the network a few times.
Duration harmless_burst(const CompiledPlan& plan, std::optional<Duration> measured) {
  const double iteration = measured ? to_seconds(*measured) : plan.placement.chosen.prediction.iteration;
  return from_seconds(std::min(to_seconds(kLongestBurst), iteration / 8));
}

}  // namespace

bool CheckpointKeeper::start(const QuickCheckpoint& checkpoint, Level level, std::optional<Open> open) {
  std::optional<Holders> holders = find_holders(context_, run_, checkpoint);
  if (!holders) return false;
  // A new one would take the link from those that someone waits for.
  if (open && level == Level::durable && round_ && round_->is_awaited && !attempt_->paused_at) return false;
  std::vector<Sender> senders;
  for (auto& [rank, workers] : *holders) {
    if (level == Level::durable) {
      std::erase_if(workers, [&](const Worker* worker) { return context_.pool.evidence().lacks_store(worker->hello); });
      if (workers.empty()) return false;
    }
    const HeldCopy& copy = workers.front()->copies.at(copy_id(run_, checkpoint, rank));
    senders.push_back({workers.front(), copy.bytes, copy.team});
  }
  std::vector<Sender> staying = level == Level::quick ? with_stand_ins(context_, run_, senders) : senders;
  auto partners = level == Level::quick ? partners_for(checkpoint.name, staying) : std::nullopt;
  if (!partners && !std::ranges::equal(staying, senders, {}, &Sender::worker, &Sender::worker))
    partners = partners_for(checkpoint.name, staying = senders);
  if (level == Level::quick && !partners) return false;

  const store::Claim claim = add_transfer({.checkpoint = checkpoint, .level = level, .open = open});
  Transfer& transfer = transfers_.at(claim);
  double writers = 0, all_writers = 0;
  for (size_t index = 0; const auto& [rank, workers] : *holders) {
    if (partners) send_to(*(*partners)[index], claim, rank, senders[index]);
    if (staying[index].worker != workers.front()) {
      transfer.sent_twice.insert(rank);
      send_to(*staying[index].worker, claim, rank, senders[index]);
    }
    const uint64_t bytes = senders[index++].bytes;
    transfer.bytes += bytes;
    if (partners) continue;
    all_writers += std::min(1.0, static_cast<double>(bytes) / kBytesOfAWholeWriter);
    if (writers < context_.policy.store_writers) {
      writers = all_writers;
      ask(claim, rank, *workers.front());
    } else {
      transfer.later.push_back(rank);
      transfer.waves = all_writers / writers;
    }
  }
  note_keepers(transfer);
  if (transfer.awaited.empty()) record(claim);
  return true;
}

std::map<plan::Rank, Sender> CheckpointKeeper::lone_holders(const QuickCheckpoint& checkpoint) const {
  const std::optional<Holders> holders = find_holders(context_, run_, checkpoint);
  if (!holders || !checkpoint.counts) return {};
  std::map<plan::Rank, Sender> lone;
  for (const auto& [rank, workers] : *holders) {
    if (std::ranges::any_of(workers, &Worker::is_leaving)) return {};
    const HeldCopy& copy = workers.front()->copies.at(copy_id(run_, checkpoint, rank));
    if (workers.size() == 1) lone[rank] = {workers.front(), copy.bytes, copy.team};
  }
  if (kRanksForAMendedOne * lone.size() > holders->size()) lone.clear();
  return lone;
}

void CheckpointKeeper::mend(const QuickCheckpoint& checkpoint) {
  const std::map<plan::Rank, Sender> lone = lone_holders(checkpoint);
  if (lone.empty() || is_in_transfer(copy_id(run_, checkpoint, 0)) || attempt_->paused_at) return;
  std::vector<Sender> senders;
  for (const auto& [rank, sender] : lone) senders.push_back(sender);
  const auto partners = choose_partners(context_, run_, senders, [](const protocol::CopyId& /*id*/) { return false; });
  const auto are_apart = [](const Sender& one, const Worker* partner) {
    return one.worker->machine != partner->machine;
  };
  if (!partners || !std::ranges::equal(senders, *partners, are_apart)) return;
  const store::Claim claim = add_transfer({.checkpoint = checkpoint, .mends = true});
  for (size_t index = 0; const auto& [rank, sender] : lone) send_to(*(*partners)[index++], claim, rank, sender);
  note_keepers(transfers_.at(claim));
}

store::Claim CheckpointKeeper::add_transfer(Transfer transfer) {
  // The date tells this scheduler's claims from another's.
  const store::Digest unique =
      store::digest_of(fmt::format("{} {} {}", run_, context_.host.date(), ++transfers_begun_));
  store::Claim claim = store::kNoClaim;
  std::memcpy(&claim, unique.data(), sizeof claim);
  transfer.began = context_.now();
  transfers_[claim] = std::move(transfer);
  return claim;
}

void CheckpointKeeper::note_keepers(const Transfer& transfer) {
  const QuickCheckpoint& sent = transfer.checkpoint;
  for (QuickCheckpoint& quick : detail().quick_checkpoints) {
    if (quick.name == sent.name && quick.attempt == sent.attempt)
      quick.keepers.insert(sent.keepers.begin(), sent.keepers.end());
  }
}

void CheckpointKeeper::send_to(Worker& keeper, store::Claim claim, plan::Rank rank, const Sender& sender) {
  QuickCheckpoint& checkpoint = transfers_.at(claim).checkpoint;
  const protocol::CopyId id = copy_id(run_, checkpoint, rank);
  // Its room is taken from now, or two runs could count on the same.
  context_.pool.add_copy(keeper, id, {.bytes = sender.bytes, .team = sender.team}, context_.now());
  checkpoint.keepers.emplace(rank, keeper.mark);
  ask(claim, rank, *sender.worker, pass_to(keeper.hello, protocol::ShelfUse::write, id));
}

void CheckpointKeeper::ask(store::Claim claim, plan::Rank rank, Worker& sender,
                           std::optional<protocol::ShelfPass> partner) {
  Transfer& transfer = transfers_.at(claim);
  const protocol::CopyId id = copy_id(run_, transfer.checkpoint, rank);
  sender.copies.at(id).spreading = true;
  sender.copies.at(id).has_turn = !partner && !transfer.open && failed_rounds_ == 0;
  const Duration burst =
      attempt_ && !attempt_->paused_at ? harmless_burst(*attempt_->plan, attempt_->iteration) : kLongestBurst;
  transfer.awaited[rank] = sender.channel;
  transfer.asked.emplace(rank, sender.channel);
  context_.host.send(sender.channel, protocol::SpreadCopy{id, claim, std::move(partner), burst});
}

void CheckpointKeeper::hand_on(store::Claim claim, plan::Rank rank) {
  const Transfer& transfer = transfers_.at(claim);
  if (const auto holders = find_holders(context_, run_, transfer.checkpoint);
      holders && transfer.level == Level::durable) {
    for (Worker* other : holders->at(rank)) {
      if (!transfer.asked.contains({rank, other->channel}) && !context_.pool.evidence().lacks_store(other->hello))
        return ask(claim, rank, *other);
    }
  }
  fail(claim);
}

void CheckpointKeeper::hear(const Worker& sender, protocol::CopySpread spread) {
  using enum protocol::CopySpread::Outcome;
  const auto found = transfers_.find(spread.claim);
  if (found == transfers_.end()) return;
  Transfer& transfer = found->second;
  const auto awaited = transfer.awaited.find(spread.copy.rank);
  if (awaited == transfer.awaited.end() || awaited->second != sender.channel) return;
  if (transfer.sent_twice.erase(spread.copy.rank) > 0) {
    if (spread.outcome == done) transfer.blobs[spread.copy.rank] = {};  // Either copy will do.
    return;
  }
  transfer.awaited.erase(awaited);
  Duration cost = from_seconds(to_seconds(spread.cost) * transfer.waves);
  if (transfer.level == Level::quick && attempt_ && budget_ && attempt_->checkpoints <= kInFreshMemory)
    cost = budget_->warm_sending(transfer.checkpoint.name.loop, cost);
  transfer.cost = std::max(transfer.cost, cost);
  if (spread.outcome == no_room) {
    // The next one is worth more than a second to fall back on.
    keep_durable(resume_list(detail().checkpoints));
    save([](bool /*saved*/) {});
    if (round_) round_->found_no_room = true;
    return fail(spread.claim);
  }
  if (spread.outcome == failed && !transfer.blobs.contains(spread.copy.rank))
    return hand_on(spread.claim, spread.copy.rank);
  transfer.blobs[spread.copy.rank] = std::move(spread.blob);
  if (!transfer.later.empty()) {
    const plan::Rank next = transfer.later.back();
    transfer.later.pop_back();
    return hand_on(spread.claim, next);
  }
  if (!transfer.awaited.empty()) return;
  if (!transfer.mends) return record(spread.claim);
  detail_->save();  // The next scheduler heeds only the keepers on record.
  end_transfer(take_out(spread.claim));
}

void CheckpointKeeper::tick() {
  std::vector<std::pair<store::Claim, plan::Rank>> stuck;
  for (const auto& [claim, transfer] : transfers_) {
    for (const auto& [rank, channel] : transfer.awaited) {
      const Worker* sender = context_.pool.find(channel);
      if (sender == nullptr || !sender->copies.contains(copy_id(run_, transfer.checkpoint, rank)) ||
          (transfer.level == Level::durable && context_.pool.evidence().lacks_store(sender->hello)))
        stuck.emplace_back(claim, rank);
    }
  }
  for (const auto& [claim, rank] : stuck) {
    if (transfers_.contains(claim)) hand_on(claim, rank);
  }
  if (attempt_) review_spacings();
  abandon_slow_partners();
  renew_durable();
  tend();
}

CheckpointKeeper::Transfer CheckpointKeeper::take_out(store::Claim claim) {
  Transfer transfer = std::move(transfers_.extract(claim).mapped());
  for (const auto& [rank, channel] : transfer.asked) {
    const protocol::CopyId id = copy_id(run_, transfer.checkpoint, rank);
    Worker* sender = context_.pool.find(channel);
    if (sender != nullptr && sender->copies.contains(id)) sender->copies.at(id).spreading = is_in_transfer(id);
  }
  if (transfer.open) transfer.open->cost += transfer.cost;
  if (!transfer.open && transfer.level == Level::durable && budget_) {
    budget_->pay_for_promotion(transfer.cost, context_.now());
  }
  return transfer;
}

void CheckpointKeeper::fail(store::Claim claim) {
  Transfer transfer = take_out(claim);
  if (transfer.level == Level::durable) {
    context_.host.release(claim);
    refused_at_ = context_.now();
  }
  if (std::optional<Open>& open = transfer.open) {
    // Partners refuse a copy that they have had under the last scheduler.
    if (transfer.level == Level::quick && open->taken >= attempt_->replaying_until)
      attempt_->no_partners_until = context_.now() + kNoPartnersFor;
    const Level other = transfer.level == Level::quick ? Level::durable : Level::quick;
    if (!std::exchange(open->tried_a_level, true) && start(transfer.checkpoint, other, open)) return;
    settle(transfer.checkpoint, transfer.level, *open);
  }
  end_transfer(transfer);
}

void CheckpointKeeper::end_transfer(const Transfer& transfer) {
  context_.touched.insert(run_);
  context_.admission_due |= !transfer.open || attempt_->paused_at;
  tend();
}

void CheckpointKeeper::call_off_transfers_before(const runtime::CheckpointName& newer) {
  call_off([&](const Transfer& transfer) {
    const bool has_just_begun =
        transfer.open && context_.now() - transfer.open->taken < kJustBegun && transfer.blobs.empty();
    return (has_just_begun || transfer.mends) && supersedes(newer, transfer.checkpoint.name);
  });
}

void CheckpointKeeper::call_off(const std::function<bool(const Transfer&)>& goes) {
  const auto is_needless = [&](const auto& entry) { return !entry.second.awaited.empty() && goes(entry.second); };
  for (auto found = transfers_.end(); (found = std::ranges::find_if(transfers_, is_needless)) != transfers_.end();) {
    const store::Claim claim = found->first;
    const Transfer transfer = take_out(claim);
    if (transfer.level == Level::durable) context_.host.release(claim);
    if (transfer.open) settle(transfer.checkpoint, transfer.level, *transfer.open);
  }
}

void CheckpointKeeper::abandon_transfers() {
  round_.reset();
  call_off([](const Transfer& /*transfer*/) { return true; });
  context_.touched.insert(run_);
}

size_t CheckpointKeeper::writers_to_store() const {
  size_t writers = 0;
  for (const auto& [claim, transfer] : transfers_)
    writers += transfer.level == Level::durable ? transfer.awaited.size() : 0;
  return writers;
}

void CheckpointKeeper::discard(const std::function<bool(const runtime::CheckpointName&)>& goes) {
  call_off([&](const Transfer& transfer) { return goes(transfer.checkpoint.name); });
  const auto is_picked = [&](const auto& checkpoint) { return goes(checkpoint.name); };
  std::vector<Checkpoint> rest = detail().checkpoints;
  if (std::erase_if(rest, is_picked) + std::erase_if(detail().quick_checkpoints, is_picked) == 0) return;
  const bool had_durable = rest.size() < detail().checkpoints.size();
  keep_durable(std::move(rest));
  if (!had_durable) return save([](bool /*saved*/) {});
  ++unrecorded_discards_;
  save([this](bool /*saved*/) {
    context_.registry.when_durable([weak = weak_from_this()] {
      if (const auto self = weak.lock()) --self->unrecorded_discards_;
    });
  });
}

void CheckpointKeeper::free_all() {
  abandon_transfers();
  detail().quick_checkpoints.clear();
  keep_durable({});
  if (replaced_.empty()) return;
  context_.registry.when_durable([&host = context_.host, claims = std::exchange(replaced_, {})] {
    for (const store::Claim claim : claims) host.release(claim);
  });
}

void CheckpointKeeper::record(store::Claim claim) {
  Transfer& transfer = transfers_.at(claim);
  const QuickCheckpoint& checkpoint = transfer.checkpoint;
  // With its attempt gone, all of a transfer's time would be taken for its cost.
  if (budget_ && attempt_ && attempt_->number == checkpoint.attempt)
    budget_->measure(checkpoint.name.loop, transfer.level, transfer.cost);
  if (transfer.level == Level::durable) {
    stored_at_ = context_.now();
    if (budget_) budget_->measure_write(checkpoint.name.loop, stored_at_ - transfer.began);
    failed_rounds_ = 0;
    next_round_ = {};
    std::vector<protocol::SavedPieces> parts;
    for (auto& [rank, blob] : std::exchange(transfer.blobs, {}))
      parts.push_back({std::move(blob), checkpoint.pieces->at(rank)});
    std::vector<Checkpoint> kept = detail().checkpoints;
    if (!record_checkpoint(kept, {checkpoint.name, std::move(parts), claim, checkpoint.provenance}))
      replaced_.push_back(claim);
    keep_durable(std::move(kept));
    if (std::ranges::none_of(unstored(), [&](const auto& other) { return other.executed < checkpoint.executed; }))
      detail().durable_at = std::max(detail().durable_at, checkpoint.executed);
  } else {
    for (QuickCheckpoint& quick : detail().quick_checkpoints) quick.counts |= quick.name == checkpoint.name;
  }
  if (attempt_) measure_unstored();
  detail_->expect(claim, note_of(transfer));
  save([this, claim](bool saved) { count(claim, saved); });
}

void CheckpointKeeper::count(store::Claim claim, bool saved) {
  const Transfer transfer = take_out(claim);
  const QuickCheckpoint& checkpoint = transfer.checkpoint;
  detail_->stop_expecting(claim);
  if (std::exchange(unrecorded_after_, detail_->times_written()) != detail_->times_written()) unrecorded_.clear();
  if (!saved && would_crowd_out_recorded(transfer)) {
    for (QuickCheckpoint& quick : detail().quick_checkpoints) quick.counts &= quick.name != checkpoint.name;
  } else if (saved || transfer.level == Level::quick) {
    // A quick one serves this scheduler even if the store can't record it.
    note(transfer, saved);
    if (!attempt_ || !attempt_->may_be_loading) forget_superseded(checkpoint.name, saved);
  } else {
    if (!detail_->lacks_durable_one()) unrecorded_durable_.clear();
    unrecorded_durable_.push_back(checkpoint.name);
    detail_->list_once_saved(note_of(transfer));
  }
  if (transfer.open) settle(checkpoint, transfer.level, *transfer.open);
  end_transfer(transfer);
  if (has_earned_promotion()) begin_round();
}

bool CheckpointKeeper::would_crowd_out_recorded(const Transfer& unrecorded) const {
  if (unrecorded.level != Level::quick || !unrecorded.open) return false;
  const runtime::CheckpointName& name = unrecorded.checkpoint.name;
  const auto must_stay = [&](const QuickCheckpoint& older) {
    return supersedes(name, older.name) && is_on_record(older);
  };
  const CopyFilter none = [](const protocol::CopyId& /*id*/) { return false; };
  return std::ranges::any_of(detail().quick_checkpoints, must_stay) &&
         !choose_partners(context_, run_, senders_of(name.loop), none);
}

/// The next scheduler knows only those on record, so they stay until a later one is.
void CheckpointKeeper::forget_superseded(const runtime::CheckpointName& newer, bool is_recorded) {
  std::erase_if(detail().quick_checkpoints, [&](const QuickCheckpoint& older) {
    return supersedes(newer, older.name) && (is_recorded || !is_on_record(older));
  });
  std::erase_if(unrecorded_, [&](const auto& older) { return supersedes(newer, older); });
  if (!is_recorded) unrecorded_.insert(newer);
}

CheckpointNote CheckpointKeeper::note_of(const Transfer& transfer) const {
  const QuickCheckpoint& checkpoint = transfer.checkpoint;
  return {checkpoint.attempt, checkpoint.point, transfer.bytes, context_.host.date(), transfer.level == Level::durable};
}

void CheckpointKeeper::note(const Transfer& transfer, bool is_recorded) {
  ++context_.counters.checkpoints;
  if (transfer.open && context_.registry.at(run_).strikes > 0) context_.registry.edit(run_).strikes = 0;
  if (!is_recorded) return detail_->list_once_saved(note_of(transfer));
  add_note(detail().report.activity.checkpoints, note_of(transfer));
  if (!attempt_ && context_.registry.at(run_).state != RunState::succeeded) detail_->save();
}

void CheckpointKeeper::keep_durable(std::vector<Checkpoint> checkpoints) {
  for (const Checkpoint& old : std::exchange(detail().checkpoints, std::move(checkpoints))) {
    const bool stays = std::ranges::count(detail().checkpoints, old.claim, &Checkpoint::claim) > 0;
    if (!stays && old.claim != store::kNoClaim) replaced_.push_back(old.claim);
  }
}

void CheckpointKeeper::save(std::function<void(bool)> done) {
  const bool may_be_read = attempt_ && attempt_->may_be_loading;
  std::vector<store::Claim> claims = may_be_read ? std::vector<store::Claim>() : std::exchange(replaced_, {});
  detail_->save([this, weak = weak_from_this(), claims = std::move(claims), done = std::move(done)](bool saved) {
    const auto self = weak.lock();
    if (!self) return;
    if (!saved) {
      replaced_.insert(replaced_.end(), claims.begin(), claims.end());
      return done(false);
    }
    context_.registry.when_durable([this, self, claims, done] {
      for (const store::Claim claim : claims) context_.host.release(claim);
      done(true);
    });
  });
}

void CheckpointKeeper::append_chunks(std::vector<store::ChunkRef>& chunks) const {
  for (const auto& [claim, transfer] : transfers_) {
    for (const auto& [rank, blob] : transfer.blobs) coordinator::append_chunks(blob, chunks);
  }
}

}  // namespace loomsplit::coordinator
