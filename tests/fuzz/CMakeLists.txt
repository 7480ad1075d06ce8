loomsplit_library(fuzz loomsplit_sim loomsplit_transport loomsplit_arrays absl::cleanup absl::strings)

add_executable(fuzz_test quick/main.cpp)
target_link_libraries(fuzz_test PRIVATE loomsplit_fuzz GTest::gtest_main)
add_test(NAME fuzz COMMAND fuzz_test)

if(LOOMSPLIT_SANITIZE MATCHES "fuzzer-no-link")
  add_executable(fuzzer libfuzzer/main.cpp)
  target_link_libraries(fuzzer PRIVATE loomsplit_fuzz)
  target_link_options(fuzzer PRIVATE -fsanitize=fuzzer)
endif()
