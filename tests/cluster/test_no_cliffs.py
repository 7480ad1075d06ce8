"""Every operation, along every axis and in every spelling, needs less of each worker as there are more of them."""

import re

import cliffs
import pytest
from cliffs import boxes, dtypes, indices, programs, solvers

from loomsplit import _core

ROWS = [*boxes.ROWS, *dtypes.ROWS, *indices.ROWS, *programs.ROWS, *solvers.ROWS]

# Users can't write these. They are made of pieces that are already divided.
MADE_BY_THE_COMPILER = {
    "picked_slots", "add_rows", "partial_sum", "partial_matmul", "merge_sums", "round_sum", "all_reduce",
    "partial_tally", "edge_product", "mark_rows", "list_rows", "renumber", "find_terms", "entry_rows", "sort_entries",
    "multiply_add", "pick", "pack_pattern", "pack_entries", "interior_product", "boundary_product",
    "exchange", "receive", "first_stray", "make_room", "route_rows", "route_terms", "count_rounds", "unpack_rows",
    "apply_terms", "pack_counts", "pack_calls", "pack_listed", "pack_rows", "pack_boxes", "unpack_boxes", "check_row",
    "lean_matmul", "pack_changes", "apply_changes", "open_sums", "scatter_open", "close_sums", "find_hubs", "reorder",
}


@pytest.mark.parametrize("row", ROWS, ids=lambda row: row.name)
def test_memory_and_bytes_received_fall_with_the_width(row, tmp_path):
    cliffs.check(row, *cliffs.trace(row), tmp_path)


def test_every_operation_has_a_row():
    used = {name for row in ROWS for name in re.findall(r"= (\w+)", str(cliffs.trace(row)[0]))}
    assert set(_core.operations()) - used <= MADE_BY_THE_COMPILER
