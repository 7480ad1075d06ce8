cmake_minimum_required(VERSION 3.25)
project(loomsplit VERSION 0.4.1 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_CXX_VISIBILITY_PRESET hidden)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -DNDEBUG")

option(LOOMSPLIT_TESTS "Build the C++ tests" ON)
option(LOOMSPLIT_PYTHON "Build the Python binding, into python/loomsplit/" ON)
set(LOOMSPLIT_SANITIZE "" CACHE STRING "Sanitizers to build with, such as address,undefined or thread")

# Contraction into fused multiply-add would make the bits depend on the processor.
# A switch with no default must name every enumerator, so that a new dtype can't pass for another.
add_compile_options(-Wall -Wextra -Werror=switch -Wno-missing-field-initializers -ffp-contract=off)
if(LOOMSPLIT_SANITIZE)
  add_compile_options(-fsanitize=${LOOMSPLIT_SANITIZE} -fno-sanitize-recover=all -fno-omit-frame-pointer -g1)
  # Warnings are for the release build to give: instrumented code brings false ones.
  add_compile_options(-O1 -w)
  # With GCC's shared runtimes, only one of two sanitizers heeds its log_path.
  add_link_options(-fsanitize=${LOOMSPLIT_SANITIZE} "$<$<CXX_COMPILER_ID:GNU>:-static-libasan;-static-libubsan>")
endif()

include(cmake/Library.cmake)

# A folder may use only those before it; `make lint` checks that. See docs/contributors/architecture.md.
foreach(folder base graph kernels reference arrays tape plan partition runtime net s3 files formats
               transport cores store state protocol worker coordinator api launch client cli)
  add_subdirectory(src/${folder})
endforeach()

# Python can't load a sanitized module, and it would replace the ordinary one.
if(LOOMSPLIT_PYTHON AND NOT LOOMSPLIT_SANITIZE)
  add_subdirectory(python/binding)
endif()

include(cmake/Package.cmake)

if(LOOMSPLIT_TESTS)
  enable_testing()
  add_subdirectory(tests)
  add_subdirectory(bench/scheduler)
  add_subdirectory(bench/transport)
endif()
