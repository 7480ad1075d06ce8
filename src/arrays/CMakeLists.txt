# Debian's CMake package for libzip needs its command-line tools as well, so pkg-config finds it.
find_package(PkgConfig REQUIRED)
pkg_check_modules(libzip REQUIRED IMPORTED_TARGET libzip)
find_library(CSV_LIBRARY csv REQUIRED)
find_package(ZLIB REQUIRED)

loomsplit_library(arrays loomsplit_reference absl::cleanup absl::strings PkgConfig::libzip ${CSV_LIBRARY} ZLIB::ZLIB)
