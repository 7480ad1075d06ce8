find_package(tomlplusplus REQUIRED)
find_package(ZLIB REQUIRED)
loomsplit_library(launch loomsplit_api loomsplit_worker tomlplusplus::tomlplusplus OpenSSL::Crypto ZLIB::ZLIB)
