find_package(prometheus-cpp REQUIRED)

loomsplit_library(api loomsplit_coordinator loomsplit_graph loomsplit_net loomsplit_state loomsplit_store
                  absl::cleanup absl::strings nlohmann_json::nlohmann_json prometheus-cpp::core spdlog::spdlog)
target_compile_definitions(loomsplit_api PRIVATE LOOMSPLIT_VERSION="${PROJECT_VERSION}")

file(READ openapi.json openapi)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS openapi.json)
configure_file(openapi.cpp.in openapi.cpp @ONLY)
target_sources(loomsplit_api PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/openapi.cpp)
