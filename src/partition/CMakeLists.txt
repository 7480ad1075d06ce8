loomsplit_library(partition loomsplit_plan absl::strings)
