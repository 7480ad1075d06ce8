loomsplit_library(net loomsplit_base absl::strings OpenSSL::SSL spdlog::spdlog)
