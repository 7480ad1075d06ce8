loomsplit_library(partition loomsplit_plan metis absl::strings)
