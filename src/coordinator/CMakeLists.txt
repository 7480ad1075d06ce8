find_package(prometheus-cpp CONFIG REQUIRED)
loomsplit_library(coordinator loomsplit_protocol loomsplit_partition loomsplit_state absl::cleanup prometheus-cpp::core)

add_executable(scheduler_bench EXCLUDE_FROM_ALL ${PROJECT_SOURCE_DIR}/tests/unit/coordinator/bench/scheduler_bench.cpp)
target_include_directories(scheduler_bench PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(scheduler_bench PRIVATE loomsplit_coordinator)
