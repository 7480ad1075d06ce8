loomsplit_library(state loomsplit_net absl::strings nlohmann_json::nlohmann_json xxhash)
