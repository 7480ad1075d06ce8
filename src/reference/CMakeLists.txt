loomsplit_library(reference loomsplit_kernels)

# See release.h.
loomsplit_hash_sources(reference base graph kernels reference)
