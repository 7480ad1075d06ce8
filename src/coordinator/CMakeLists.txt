find_package(prometheus-cpp CONFIG REQUIRED)
loomsplit_library(coordinator loomsplit_protocol loomsplit_partition loomsplit_reference loomsplit_state absl::cleanup
                  absl::strings prometheus-cpp::core)
# All that reads the bytes of a checkpoint. See scheduler/records/meaning.h.
loomsplit_hash_sources(coordinator runtime/restore coordinator/compiler/loop_states coordinator/scheduler/records/meaning)
