loomsplit_library(sim loomsplit_coordinator loomsplit_worker loomsplit_reference)
target_include_directories(loomsplit_sim PUBLIC ${PROJECT_SOURCE_DIR}/tests)

add_executable(simulate main.cpp)
target_link_libraries(simulate PRIVATE loomsplit_sim loomsplit_arrays absl::strings)
add_test(NAME simulate COMMAND simulate --seeds 1..10000 --require-coverage)
add_test(NAME simulate_arrays COMMAND simulate --arrays --seeds 1..2000 --require-coverage)
add_test(NAME simulate_idle COMMAND simulate --idle --seeds 1..1500)
add_test(NAME simulate_rows COMMAND simulate --rows --seeds 1..1000 --require-coverage)
add_test(NAME simulate_halos COMMAND simulate --halos --seeds 1..600 --require-coverage)
# Two fifths of these are random storms.
add_test(NAME simulate_cluster COMMAND simulate --cluster --seeds 1..5400 --require-coverage)
add_test(NAME simulate_cluster_refusals COMMAND simulate --cluster --seeds 1000000000..1000000400)
add_test(NAME simulate_cluster_racks COMMAND simulate --cluster --seeds 1999000000..1999000100)
add_test(NAME simulate_cluster_teams COMMAND simulate --cluster --seeds 2000000000..2000000300)
add_test(NAME simulate_cluster_kept_plans COMMAND simulate --cluster --seeds 7000000000..7000000400)
# Rare cases, which those seeds miss.
foreach(seed 3325 8964 9256 15268 21067 56900 78297 90322)
  add_test(NAME simulate_cluster_${seed} COMMAND simulate --cluster --seeds ${seed})
endforeach()

add_executable(rehearse rehearse/main.cpp)
target_include_directories(rehearse PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(rehearse PRIVATE loomsplit_arrays loomsplit_partition loomsplit_runtime)
