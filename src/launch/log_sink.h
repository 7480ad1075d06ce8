// A log that can't hold up the threads that write to it.
#pragma once

#include <spdlog/sinks/sink.h>

#include <memory>

namespace loomsplit::launch {

/// A line is in `sink` when its call returns, as long as that takes under a quarter of a second. While the sink hangs,
/// as it does on a hung disk, lines wait in memory, and those past a few thousand are dropped.
std::shared_ptr<spdlog::sinks::sink> never_hanging(std::shared_ptr<spdlog::sinks::sink> sink);

}  // namespace loomsplit::launch
