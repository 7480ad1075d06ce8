"""The known issues with imports from PyTorch. Each case asserts Python's values, and is expected to fail."""

import pytest
import torch
from torch_support import check

pytestmark = pytest.mark.xfail(reason="a known issue", raises=AssertionError, strict=True)


@pytest.mark.parametrize("function", [lambda x: x * (type(x) is torch.Tensor), lambda x: x * isinstance(x.item(), int)])
def test_code_can_tell_that_it_is_being_exported(function):
    check(function, x=torch.tensor(3))
