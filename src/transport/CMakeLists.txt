loomsplit_library(transport loomsplit_net absl::function_ref)
target_compile_options(loomsplit_transport PRIVATE -mprfchw)  # Or a prefetch for writing only reads.
