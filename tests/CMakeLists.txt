find_package(GTest REQUIRED)

# tests/unit/<folder>/ tests src/<folder>/, as the program <folder>_test.
file(GLOB folders CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/unit unit/*)
foreach(folder ${folders})
  file(GLOB sources CONFIGURE_DEPENDS unit/${folder}/*.cpp)
  add_executable(${folder}_test ${sources} early_logger.cpp)
  target_include_directories(${folder}_test PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
  target_link_libraries(${folder}_test PRIVATE loomsplit_${folder} GTest::gmock GTest::gtest_main spdlog::spdlog)
  add_test(NAME ${folder} COMMAND ${folder}_test)
endforeach()

foreach(test coordinator_test files_test)
  add_dependencies(${test} loomsplit)
  target_compile_definitions(${test} PRIVATE LOOMSPLIT_PROGRAM="$<TARGET_FILE:loomsplit>")
endforeach()
target_link_libraries(partition_test PRIVATE loomsplit_reference)
target_link_libraries(worker_test PRIVATE loomsplit_partition)

# s3/test_real_server.py starts a server, and runs this against it.
add_executable(s3_server_test s3/real_server_test.cpp)
target_link_libraries(s3_server_test PRIVATE loomsplit_files loomsplit_s3 GTest::gmock GTest::gtest_main)

# A program of its own, since it stands between the store and the C library.
add_executable(site_faults_test site/site_faults_test.cpp site/site_outages_test.cpp site/faulty_sites.cpp
               early_logger.cpp)
target_include_directories(site_faults_test PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(site_faults_test PRIVATE loomsplit_store GTest::gmock GTest::gtest_main spdlog::spdlog)
foreach(call open read write fsync stat lstat mkdir unlink)
  target_link_options(site_faults_test PRIVATE LINKER:--wrap=${call})
endforeach()
foreach(shard 0 1)
  add_test(NAME site_faults_${shard} COMMAND site_faults_test)
  set_tests_properties(site_faults_${shard} PROPERTIES ENVIRONMENT "GTEST_TOTAL_SHARDS=2;GTEST_SHARD_INDEX=${shard}")
endforeach()

add_subdirectory(sim)
add_subdirectory(fuzz)
