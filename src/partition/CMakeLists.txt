loomsplit_library(partition loomsplit_plan absl::strings)
# GCC 12 gives this warning falsely within Abseil's inlined vectors and Boost's graph iterators.
target_compile_options(loomsplit_partition PRIVATE $<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized>)
set_property(SOURCE layout/pattern.cpp PROPERTY COMPILE_OPTIONS -O3)  # It reads every index of a matrix.

# See place/metis/process.h. Whatever carries the program names METIS too, so that packages know to depend on it.
add_executable(metis_program place/metis/main.cpp)
target_include_directories(metis_program PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(metis_program PRIVATE metis)
target_compile_options(metis_program PRIVATE -fno-sanitize=all)
target_link_options(metis_program PRIVATE -fno-sanitize=all -Wl,--as-needed -s)
add_dependencies(loomsplit_partition metis_program)
target_link_libraries(loomsplit_partition PUBLIC -Wl,--push-state,--no-as-needed,-lmetis,--pop-state)
set(program ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/metis_program)
set_source_files_properties(place/metis/process.cpp PROPERTIES OBJECT_DEPENDS ${program}
                                                               COMPILE_DEFINITIONS METIS_PROGRAM="${program}")
