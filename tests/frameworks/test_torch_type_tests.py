"""A test of the type or identity of what changes from call to call gives PyTorch's value, or is refused."""

import pytest
from test_torch_kept_values import X, model_of
from torch_support import as_imported, assert_agrees

import loomsplit as ls

LINE = "\n        "
DISPATCH = "self.f = functools.singledispatch(lambda n: False); self.f.register(int, lambda n: n > 20)"


@pytest.mark.parametrize("start, step", [
    *(("self.n, self.kind = 0, type", f"self.n += 1; n = self.n; x = x * (1 + bool({test} and n > 20))") for test in [
        "type(n) is int", "self.kind(n) in (int, float)", "issubclass(type(n), int)", "type(n).__name__ == 'int'",
        "int in map(type, [n])", "n.__class__ is int", "isinstance(n, int)", "isinstance(n / 2, float)",
        "isinstance(n, __import__('numbers').Number)", "np.isscalar(n)", "hasattr(n, 'bit_length')",
        "not hasattr(n, '__iter__')", "isinstance(round(n), int)",
    ]),
    *(("self.n = 0", f"self.n += 1; n = self.n; x = x * {value}") for value in [
        "((0, n)[type(n) is int] > 20)", "({int: n}.get(type(n), 0) > 20)", "(getattr(n, 'real', 0) > 20)",
        "(n is int('20'))", "(id(n) == id(20))", "__import__('operator').is_(n, 20)",
        "(torch.utils._pytree.tree_map_only(int, lambda k: k > 20, n) is True)",
        "torch.cond(x.sum() > 0, lambda y: y + (isinstance(n, int) and n > 20), torch.neg, (x,))",
        "torch.cond(x.sum() > 0, lambda y: y + (type(self.n) is int and self.n > 20), torch.neg, (x,))",
    ]),
    (f"self.n = 0; {DISPATCH}", "self.n += 1; x = x * self.f(self.n)"),
    ("self.n = 0", f"self.n += 1{LINE}match self.n:{LINE}    case int(n) if n > 20: x = -x"),
    ("kept = []", f"kept.append(1){LINE}match kept:{LINE}    case [_, _, _, _, _, *_]: x = -x"),
    ("kept = []", "kept.append(1); x = x * (isinstance(kept, list) and len(kept) > 20)"),
    ("kept = []", "kept.append(1); x = x * (len(torch.utils._pytree.tree_leaves(kept)) > 20)"),
    ("self.s = lambda n=0: n", "n = self.s() if callable(self.s) else 0; self.s = lambda: n + 1; x = x * (n < 50)"),
    ("self.s = Kind()", "n = getattr(self.s, 'n', 0); self.s = Kind(); self.s.n = n + 1; x = x * (n < 50)"),
    ("self.s = list(map(str, range(9))); self.at = self.s[0]",
     "n = next((i for i, s in enumerate(self.s) if s is self.at), 0); self.at = self.s[n + 1]; x = x * (n < 7)"),
    *((start, f"{step}; x = x + ({test})") for test in ["v is None", "not isinstance(v, int)"] for start, step in [
        ("self.s = iter([1] * 99 + [None])", "v = next(self.s)"),
        ("self.s = [1] * 9 + [None]", "self.s.append(v := self.s.pop(0))"),
        ("self.a, self.b, self.c, self.d, self.e, self.f = *range(5), None",
         "self.a, self.b, self.c, self.d, self.e, self.f = self.b, self.c, self.d, self.e, self.f, (v := self.a)"),
    ]),
])
def test_state_behind_a_test_of_its_type_is_refused(start, step):
    with pytest.raises(ls.Invalid, match="from call to call"):
        ls.from_torch(model_of(start, step), x=X)


@pytest.mark.parametrize("start, step", [
    ("self.n = None", "self.n = 1 if self.n is None else self.n + 1"),
    ("pass", "self.n = getattr(self, 'n', 0) + 1"),
    ("self.n = 0", "self.n += isinstance(self.n, int); x = x * isinstance(self.n, int)"),
    ("self.n = 0", "self.n += 1; self.last = self.n.item() if hasattr(self.n, 'item') else self.n"),
    ("self.n = 0", "self.n += 1; self.last = self.n() if callable(self.n) else self.n"),
    ("self.n = 0.5", "self.n *= 2; self.last = self.n.sum() if isinstance(self.n, torch.Tensor) else self.n"),
    ("kept = []", "kept is not None and isinstance(kept, list) and kept.append(1); x = x * (type(x) is not list)"),
    ("kept, self.m = [], None", "kept.append(1); self.m = 0 if self.m is None else (self.m + np.mean(kept)) / 2"),
    ("self.s = itertools.count()", "self.id = None if self.s is None else next(self.s)"),
    ("self.n = 0", "self.n += 1; x = torch.cond(x.sum() > 0, lambda y: y * self.bias, torch.neg, (x,))"),
])
def test_a_test_that_every_call_answers_alike_is_no_read(start, step):
    graph = ls.from_torch(model := model_of(start, step), x=X)
    assert_agrees(ls.run_local(as_imported(graph), {"x": X, **model.state_dict()}), model(X))
