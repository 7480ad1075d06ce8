loomsplit_library(tape loomsplit_kernels absl::flat_hash_map absl::hash)
# Vectorises the loops that spread one value over a tile.
set_property(SOURCE interpreter.cpp PROPERTY COMPILE_OPTIONS -O3)

add_executable(tape_bench EXCLUDE_FROM_ALL ${PROJECT_SOURCE_DIR}/bench/tapes.cpp)
target_link_libraries(tape_bench PRIVATE loomsplit_tape)

# Clang's check of indirect calls reads a tag in front of the function, and generated code has none.
if(LOOMSPLIT_SANITIZE AND CMAKE_CXX_COMPILER_ID STREQUAL "Clang")
  target_compile_options(loomsplit_tape PRIVATE -fno-sanitize=function)
endif()
