find_package(prometheus-cpp REQUIRED)

loomsplit_library(api loomsplit_coordinator loomsplit_graph loomsplit_net loomsplit_reference
                  loomsplit_state loomsplit_store absl::cleanup absl::strings nlohmann_json::nlohmann_json
                  prometheus-cpp::core spdlog::spdlog)
target_compile_definitions(loomsplit_api PRIVATE LOOMSPLIT_VERSION="${PROJECT_VERSION}")

file(READ openapi.json openapi)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS openapi.json)
configure_file(openapi.cpp.in openapi.cpp @ONLY)
target_sources(loomsplit_api PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/openapi.cpp)

file(GLOB page_paths CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/web/*.html ${PROJECT_SOURCE_DIR}/web/*.css
                                       ${PROJECT_SOURCE_DIR}/web/*.js ${PROJECT_SOURCE_DIR}/web/*.svg)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${page_paths})
foreach(path ${page_paths})
  cmake_path(GET path FILENAME name)
  file(READ ${path} text)
  string(APPEND page_files "{\"${name}\", R\"page(${text})page\"},\n")
endforeach()
configure_file(page_files.cpp.in page_files.cpp @ONLY)
target_sources(loomsplit_api PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/page_files.cpp)
