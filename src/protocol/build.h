#pragma once

#include <string>

namespace loomsplit::protocol {

/// The version, and a hash of the sources that decide a run's bits, messages and checkpoints. Programs in which it
/// differs may round or number things differently, so no result is made by two of them.
std::string this_build();

}  // namespace loomsplit::protocol
