find_package(tomlplusplus REQUIRED)
loomsplit_library(s3 loomsplit_net absl::time tomlplusplus::tomlplusplus xxhash)
