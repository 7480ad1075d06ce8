"""A table with the very bytes of an ordinary one is read as that."""

import pytest
import twin_tables
from issue_support import known_issue


@known_issue
@pytest.mark.parametrize("form", twin_tables.NEED_A_SHAPE)
def test_table_with_the_bytes_of_another(tmp_path, form):
    assert twin_tables.is_right_or_refused(form, tmp_path / "table.txt")
