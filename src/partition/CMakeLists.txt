loomsplit_library(partition loomsplit_plan metis absl::strings)
# GCC 12 gives this warning falsely within Abseil's inlined vectors and Boost's graph iterators.
target_compile_options(loomsplit_partition PRIVATE $<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized>)
