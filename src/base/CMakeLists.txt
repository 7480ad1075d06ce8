loomsplit_library(base absl::inlined_vector absl::flat_hash_map absl::flat_hash_set fmt::fmt Threads::Threads)
