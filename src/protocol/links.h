// A machine's link to a coordinator is a `net::Trunk`, which carries its workers' channels. This is what the two ends
// say of the link itself. See worker/machine_link.h and link_server.h.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"

namespace loomsplit::protocol {

/// A worker that is looking for the scheduler.
struct Seeker {
  std::string id;
  uint64_t incarnation = 0;

  void serialize(auto& archive) { archive(id, incarnation); }
};

/// The first message on both connections. To any other build it is a `Hello`, which only its scheduler answers.
struct LinkOpening {
  std::string machine;
  Bytes token;  ///< Random, and the same on both.
  bool is_bulk = false;
  std::vector<Seeker> seekers;  ///< On the quick connection, it asks as a note of these would.
};

Bytes encode(const LinkOpening& opening);
/// Nothing for any other first message, or one of another build.
std::optional<LinkOpening> as_link_opening(ByteView message);

/// The machine's notes, each of which asks whether the coordinator is elected.
Bytes encode(const std::vector<Seeker>& seekers);
std::vector<Seeker> decode_seekers(ByteView note);
Seeker seeker_in(ByteView hello);

/// The coordinator's notes. It also says the second when it turns a channel away.
inline constexpr ByteView kElected = "elected", kNotElected = "not elected";

/// These three take encoded messages, and read only their kinds.
bool is_welcome(ByteView to_worker);
bool is_schedulers_heartbeat(ByteView to_worker);
bool is_workers_heartbeat(ByteView to_scheduler);

}  // namespace loomsplit::protocol
