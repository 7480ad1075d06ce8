#include "launch/peer_gate.h"

#include <sys/mman.h>
#include <unistd.h>

#include "base/sleep.h"
#include "launch/certificates.h"
#include "launch/etcd_command.h"
#include "launch/log_watch.h"

namespace loomsplit::launch {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLookPeriod = 5ms, kRereadPeriod = 2s;

}  // namespace

PeerGate::PeerGate(const Config& config, LogSummary judged)
    : folder_(etcd_log_folder(config)),
      judged_(std::move(judged)),
      trusted_(read_file(etcd_certificate(config))),
      shown_(std::make_shared<const Descriptor>(memfd_create("certificate", MFD_CLOEXEC))) {
  write_all(*shown_, untrusted_certificate(read_file(config.tls.key)), "etcd's first certificate");
}

void PeerGate::start(std::optional<Process>& etcd, Command command) {
  etcd.emplace(with_peer_certificate(std::move(command), shown_));
  thread_ = std::jthread([this, &process = *etcd](const std::stop_token& stop) { open_once_read(process, stop); });
}

bool PeerGate::log_is_whole() const try {
  const LogSummary log = LogReader(folder_).catch_up();
  return std::tie(log.file, log.bytes) >= std::tie(judged_.file, judged_.bytes) && log.end >= judged_.end &&
         log.term >= judged_.term;
} catch (const std::exception&) {
  return false;
}

void PeerGate::open_once_read(const Process& etcd, const std::stop_token& stop) {
  for (Instant next_reading = Clock::now() + kRereadPeriod; sleep_for(kLookPeriod, stop);) {
    // In this order: a log that is whole now was so when etcd read it.
    const bool is_read = place_of(etcd.id()) >= LogPlace(judged_.file, judged_.bytes);
    if (!is_read && Clock::now() < next_reading) continue;
    log_went_back_ = !log_is_whole();
    if (log_went_back_) return;
    // It is the longer of the two, so nothing is left of the other.
    if (is_read && pwrite(shown_->get(), trusted_.data(), trusted_.size(), 0) == std::ssize(trusted_)) return;
    next_reading = Clock::now() + kRereadPeriod;
  }
}

}  // namespace loomsplit::launch
