// etcd's database, which is a bbolt file.
#pragma once

#include <cstdint>
#include <filesystem>

namespace loomsplit::launch {

/// The index of the last entry of the log that it has applied: etcd's "consistent index". 0 if there is none, or no
/// file. etcd must be stopped. Throws `invalid` if the way to it is damaged.
uint64_t applied_index(const std::filesystem::path& database);

}  // namespace loomsplit::launch
