# Debian's CMake package for libzip needs its command-line tools as well, so pkg-config finds it.
find_package(PkgConfig REQUIRED)
pkg_check_modules(libzip REQUIRED IMPORTED_TARGET libzip)

loomsplit_library(arrays loomsplit_reference absl::cleanup absl::strings PkgConfig::libzip)
