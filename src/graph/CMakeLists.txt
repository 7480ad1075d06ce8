loomsplit_library(graph loomsplit_base xxhash)
