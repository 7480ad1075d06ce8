#pragma once

#include <string_view>

namespace loomsplit {

/// Throws `unavailable`: "can't <action>: <what errno says>". For files, see `fail_on_file`.
[[noreturn]] void fail_with_errno(std::string_view action);

/// As far as is allowed: the usual soft limit, 1,024, is fewer than a cluster has workers. Children inherit it.
void raise_descriptor_limit();

}  // namespace loomsplit
