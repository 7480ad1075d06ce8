add_executable(scheduler_bench EXCLUDE_FROM_ALL scheduler_bench.cpp)
target_include_directories(scheduler_bench PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(scheduler_bench PRIVATE loomsplit_coordinator)
add_dependencies(scheduler_bench loomsplit)
target_compile_definitions(scheduler_bench PRIVATE LOOMSPLIT_PROGRAM="$<TARGET_FILE:loomsplit>")

add_executable(fleet_bench EXCLUDE_FROM_ALL fleet.cpp fleet_bench.cpp)
target_link_libraries(fleet_bench PRIVATE loomsplit_coordinator)

add_executable(stand_ins EXCLUDE_FROM_ALL stand_ins.cpp)
target_link_libraries(stand_ins PRIVATE loomsplit_launch)
