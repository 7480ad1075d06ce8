#pragma once

#include <string>
#include <string_view>

namespace loomsplit {

/// Owned bytes are a `std::string`, which every library here reads and writes without a copy.
using Bytes = std::string;
using ByteView = std::string_view;

}  // namespace loomsplit
