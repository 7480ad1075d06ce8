loomsplit_library(protocol loomsplit_runtime loomsplit_store)

# See build.h.
foreach(folder base graph kernels tape plan partition runtime transport protocol worker)
  list(APPEND patterns ${PROJECT_SOURCE_DIR}/src/${folder}/*.cpp ${PROJECT_SOURCE_DIR}/src/${folder}/*.h)
endforeach()
file(GLOB_RECURSE hashed CONFIGURE_DEPENDS ${patterns})
set(header ${CMAKE_CURRENT_BINARY_DIR}/source_hash.h)
set(script ${CMAKE_CURRENT_SOURCE_DIR}/hash_sources.cmake)
set(write_header ${CMAKE_COMMAND} -DOUTPUT=${header} -DVERSION=${PROJECT_VERSION})
add_custom_command(OUTPUT ${header} COMMAND ${write_header} "-DSOURCES=${hashed}" -P ${script}
                   DEPENDS ${hashed} ${script} VERBATIM)
# The linter needs it before anything is built.
if(NOT EXISTS ${header})
  execute_process(COMMAND ${write_header} "-DSOURCES=${hashed}" -P ${script})
endif()
target_sources(loomsplit_protocol PRIVATE ${header})
target_include_directories(loomsplit_protocol PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
