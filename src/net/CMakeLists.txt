loomsplit_library(net loomsplit_base absl::cleanup absl::strings OpenSSL::SSL spdlog::spdlog)
