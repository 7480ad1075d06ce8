find_package(CLI11 REQUIRED)
loomsplit_library(cli loomsplit_client loomsplit_formats loomsplit_launch loomsplit_reference CLI11::CLI11)

add_executable(loomsplit main.cpp)
target_link_libraries(loomsplit PRIVATE loomsplit_cli)
# The old tag, DT_RPATH, comes before LD_LIBRARY_PATH, which may lead to other builds of the same names.
target_link_options(loomsplit PRIVATE LINKER:--disable-new-dtags,-rpath,/usr/lib/${CMAKE_LIBRARY_ARCHITECTURE})
target_compile_definitions(loomsplit PRIVATE LOOMSPLIT_VERSION="${PROJECT_VERSION}")
