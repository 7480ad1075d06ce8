find_library(SLEEF_LIBRARY sleef REQUIRED)
# See sleef.h. Programs still list it, so that packages depend on it. Python's module mustn't: other modules would get it.
loomsplit_library(kernels loomsplit_graph)
target_link_options(loomsplit_kernels INTERFACE
  "$<$<STREQUAL:$<TARGET_PROPERTY:TYPE>,EXECUTABLE>:-Wl,--push-state,--no-as-needed,${SLEEF_LIBRARY},--pop-state>")
set_property(SOURCE sleef.cpp PROPERTY COMPILE_DEFINITIONS LOOMSPLIT_SLEEF_PATH="${SLEEF_LIBRARY}.3")

# These options let loops vectorise, and change no result: nothing reads errno or the exception flags.
target_compile_options(loomsplit_kernels PRIVATE -fno-math-errno -fno-trapping-math)
set_property(SOURCE simd/baseline.cpp simd/avx2.cpp simd/avx512.cpp strided_copy.cpp linear_algebra.cpp
             simd/numerics_baseline.cpp simd/numerics_avx2.cpp simd/numerics_avx512.cpp searchsorted.cpp
             merge_rows.cpp open_sums.cpp orthogonal.cpp pack_entries.cpp pack_pattern.cpp scatter.cpp
             slot_product.cpp slots.cpp sparse_product.cpp tally.cpp PROPERTY COMPILE_OPTIONS -O3)
if(CMAKE_CXX_COMPILER_ID STREQUAL GNU)
  set_property(SOURCE simd/baseline.cpp simd/avx2.cpp simd/avx512.cpp APPEND PROPERTY COMPILE_OPTIONS
               -fschedule-insns -fsched-pressure)
endif()
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  set_property(SOURCE simd/avx2.cpp simd/numerics_avx2.cpp APPEND PROPERTY COMPILE_OPTIONS -mavx2 -mfma -mf16c)
  set_property(SOURCE simd/avx512.cpp simd/numerics_avx512.cpp APPEND PROPERTY COMPILE_OPTIONS
               -mfma -mf16c -mavx512f -mavx512dq -mavx512bw -mavx512vl -mprefer-vector-width=512)
endif()
