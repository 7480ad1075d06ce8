"""Operations with arrays of indices."""

ROWS = []
NOT_YET = {"segment_sum", "segment_max", "spmv", "sparse_diagonal", "scatter_min", "tally", "spmv_transposed"}
