find_package(tomlplusplus REQUIRED)
loomsplit_library(launch loomsplit_api loomsplit_worker tomlplusplus::tomlplusplus OpenSSL::Crypto)
