loomsplit_library(tape loomsplit_kernels absl::flat_hash_map absl::hash)

add_executable(tape_bench EXCLUDE_FROM_ALL ${PROJECT_SOURCE_DIR}/bench/tapes.cpp)
target_link_libraries(tape_bench PRIVATE loomsplit_tape)
