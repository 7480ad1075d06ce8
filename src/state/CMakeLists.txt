loomsplit_library(state loomsplit_net nlohmann_json::nlohmann_json)
