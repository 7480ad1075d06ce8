loomsplit_library(partition loomsplit_plan absl::cleanup absl::strings metis)
# GCC 12 gives this warning falsely within Abseil's inlined vectors and Boost's graph iterators.
target_compile_options(loomsplit_partition PRIVATE $<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized>)
set_property(SOURCE layout/indices.cpp PROPERTY COMPILE_OPTIONS -O3)  # It reads every index of a matrix.
