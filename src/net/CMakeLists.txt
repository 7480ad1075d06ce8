loomsplit_library(net loomsplit_base OpenSSL::SSL spdlog::spdlog)
