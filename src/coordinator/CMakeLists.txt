find_package(prometheus-cpp CONFIG REQUIRED)
loomsplit_library(coordinator loomsplit_protocol loomsplit_partition loomsplit_state absl::cleanup absl::strings
                  prometheus-cpp::core)
