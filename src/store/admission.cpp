#include "store/admission.h"

#include <spdlog/spdlog.h>

namespace loomsplit::store {

constexpr char kUnchecked[] = "no coordinator has checked its store yet";

Admission::Admission(const NodeOptions& options, std::function<void()> open)
    : options_(options), open_(std::move(open)) {
  if (options.needs_admission) opened_ = examine_disk(options.directory);
  if (!options.needs_admission || opened_.kind != Disk::empty) open_();
  if (options.needs_admission) refusal_ = kUnchecked;
}

std::string Admission::objection_to(const Disk& disk) {
  const std::lock_guard lock(mutex_);
  if (opened_.kind == Disk::empty || disk.is(opened_) || (relabelled_ && disk.is(*relabelled_))) return refusal_;
  return fmt::format("{} no longer holds the store that it did. Is the disk mounted?", options_.directory.string());
}

void Admission::check() {
  if (!options_.needs_admission) return;
  // The label may be written between one look and its verdict.
  if (objection_to(examine_disk(options_.directory)).empty()) return;
  const std::string objection = objection_to(examine_disk(options_.directory));
  if (!objection.empty()) fail(ErrorKind::unavailable, "{}", objection);
}

Bytes Admission::key() {
  const std::lock_guard lock(mutex_);
  if (key_.empty() && !refusal_.empty()) fail(ErrorKind::unavailable, "{}", refusal_);
  return key_;
}

Standing Admission::standing() {
  Standing standing{.disk = examine_disk(options_.directory)};
  standing.serves = objection_to(standing.disk).empty();
  standing.has_chunks = (standing.serves && standing.disk.kind == Disk::labelled) || has_chunks(options_.directory);
  // An operator's word is for one wait. Left lying, it would admit a mount point later.
  if (std::error_code absent; standing.serves) std::filesystem::remove(options_.accept_file, absent);
  standing.is_accepted = std::filesystem::exists(options_.accept_file);
  const std::lock_guard lock(mutex_);
  standing.has_had_a_store = opened_.kind != Disk::empty;
  standing.key = key_;
  return standing;
}

std::unique_lock<std::mutex> Admission::begin_change(const Disk& judged) {
  std::unique_lock change(change_mutex_, std::try_to_lock);
  if (!change || !examine_disk(options_.directory).is(judged)) fail(ErrorKind::unavailable, "its store is changing");
  return change;
}

void Admission::write_label(const LabelRequest& request) {
  const auto change = begin_change(request.judged);
  std::unique_lock lock(mutex_);
  if (opened_.kind != Disk::empty && opened_.is(request.judged)) relabelled_ = {Disk::labelled, request.label};
  lock.unlock();
  if (request.judged.kind == Disk::empty) {
    store::write_label(options_.directory, request.label);
  } else {
    replace_label(options_.directory, request.label);
  }
  lock.lock();
  if (relabelled_ && opened_.is(request.judged)) opened_ = *std::exchange(relabelled_, std::nullopt);
}

void Admission::admit(const AdmitRequest& request) {
  const auto change = begin_change(request.judged);
  std::unique_lock lock(mutex_);
  const bool is_another = !opened_.is(request.judged);
  if (is_another && !request.refusal.empty() && opened_.kind != Disk::empty) return;
  if (is_another && request.refusal.empty()) {
    refusal_ = kUnchecked;
    opened_ = {Disk::labelled};  // No disk is like this, should the next fail to open.
    relabelled_.reset();
    lock.unlock();
    open_();
    lock.lock();
    opened_ = request.judged;
  }
  key_ = request.refusal.empty() ? request.key : Bytes();
  if (std::exchange(refusal_, request.refusal) != request.refusal && !request.refusal.empty()) {
    spdlog::warn("{}", request.refusal);
  }
}

}  // namespace loomsplit::store
