"""Arrays that are split over devices. Each operation on one is traced as pinned operations on its parts."""

from .array import Sharded, cut, map_parts
from .entry import expand, shard
from .lookups import top_k
from .sparse import ShardedMatrix, is_sparse, sparse_product
from .sparse_input import Rows, SparseInput
from .split import Layout, finer

__all__ = [
    "Layout", "Rows", "Sharded", "ShardedMatrix", "SparseInput", "cut", "expand", "finer", "is_sparse",
    "map_parts", "shard", "sparse_product", "top_k",
]
