"""Imported first, so that a missing shared library is explained."""

import importlib

from loomsplit_native import advice_on_libraries

try:
    importlib.import_module("._core", __package__)
except ImportError:
    if advice := advice_on_libraries():
        raise ImportError(advice) from None
    raise
