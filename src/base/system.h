#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace loomsplit {

/// Throws `unavailable`: "can't <action>: <what errno says>". For files, see `fail_on_file`.
[[noreturn]] void fail_with_errno(std::string_view action);

/// As far as is allowed: the usual soft limit, 1,024, is fewer than a cluster has workers. Children inherit it.
void raise_descriptor_limit();

/// Those that this thread may run on, or as many whole ones as the control group's quota pays for. At least 1.
uint32_t processor_count();

/// The same, by the quota alone. `groups` is what /proc/self/cgroup holds, and `mount` where the groups are.
uint64_t processor_quota(const std::string& groups, const std::string& mount);

/// The physical memory, or the control group's limit if that is less.
uint64_t memory_limit();

/// The same, or what the machine can give now without swapping if that is less.
uint64_t available_memory();

/// Makes room for this many descriptors, as far as the limit allows. Call it before starting threads: once there are
/// some, each doubling of the table stalls whoever opens a descriptor for tens of milliseconds.
void reserve_descriptors(int count);

}  // namespace loomsplit
