loomsplit_library(transport loomsplit_net absl::function_ref)
