"""Tells `Array` which functions its methods and operators stand for. They are built on it, so it can't import them."""

from . import _namespace, _numpy_calls
from ._array import FUNCTIONS
from ._elementwise import view
from ._indexing import index
from ._pandas import of_operator
from ._sparse.matrix import sparse_operator
from ._storage import spell_out
from ._updates import Indexer

FUNCTIONS.update(
    vars(_namespace), index=index, at=Indexer, numpy_call=_numpy_calls.call, sparse=sparse_operator,
    pandas=of_operator, spell_out=spell_out, view=view,
)
