find_package(absl REQUIRED)
find_package(fmt REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(spdlog REQUIRED)
find_package(Threads REQUIRED)

# Makes the calling folder's sources the library loomsplit_<name>, linked with the remaining arguments.
function(loomsplit_library name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp *.h)
  list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
  add_library(loomsplit_${name} STATIC ${sources})
  set_target_properties(loomsplit_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(loomsplit_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(loomsplit_${name} PUBLIC ${ARGN})
endfunction()

# Gives the library a source_hash.h, with the version and a hash of the sources in these folders of src/, or of these stems.
function(loomsplit_hash_sources name)
  foreach(folder ${ARGN})
    list(APPEND patterns ${PROJECT_SOURCE_DIR}/src/${folder}/*.cpp ${PROJECT_SOURCE_DIR}/src/${folder}/*.h
         ${PROJECT_SOURCE_DIR}/src/${folder}.cpp ${PROJECT_SOURCE_DIR}/src/${folder}.h)
  endforeach()
  file(GLOB_RECURSE hashed CONFIGURE_DEPENDS ${patterns})
  set(header ${CMAKE_CURRENT_BINARY_DIR}/source_hash.h)
  set(script ${PROJECT_SOURCE_DIR}/cmake/HashSources.cmake)
  set(write_header ${CMAKE_COMMAND} -DOUTPUT=${header} -DVERSION=${PROJECT_VERSION})
  add_custom_command(OUTPUT ${header} COMMAND ${write_header} "-DSOURCES=${hashed}" -P ${script}
                     DEPENDS ${hashed} ${script} VERBATIM)
  # The linter needs it before anything is built.
  if(NOT EXISTS ${header})
    execute_process(COMMAND ${write_header} "-DSOURCES=${hashed}" -P ${script})
  endif()
  target_sources(loomsplit_${name} PRIVATE ${header})
  target_include_directories(loomsplit_${name} PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
endfunction()
