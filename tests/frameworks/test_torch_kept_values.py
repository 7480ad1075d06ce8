"""What a model keeps outside its parameters and buffers is followed, or refused."""

import concurrent.futures
import contextlib
import sys
import types

import numpy as np
import pytest
import torch
from torch import nn
from torch_support import assert_agrees, check

import loomsplit as ls
from loomsplit._from_torch.holders import Reach

X = torch.arange(3.0)


def model_of(start, step):
    """Each has classes and globals of its own."""
    scope = dict(globals(), helper=types.ModuleType("helper"))
    exec(f"""
import collections, contextlib, dataclasses, functools, io, itertools, queue, numpy as np, tqdm

class Kind:
    n = 2

Kind.later = type("Later", (Kind,), {{}})

def progress_bar():
    return tqdm.tqdm(total=9, file=io.StringIO(), mininterval=0)

@dataclasses.dataclass(slots=True)
class Slots:
    kept: object = None

def function(default={{}}):
    return default

class Model(nn.Linear):
    def __init__(self):
        global kept
        super().__init__(3, 3)
        self.slots, self.other, self.list = Slots(), types.SimpleNamespace(), [None]
        {start}

    @staticmethod
    @functools.lru_cache
    def table():
        return torch.arange(3.0).cos()

    def forward(self, x):
        global kept
        {step}
        return super().forward(x)
""", scope)
    return scope["Model"]()


PLACES = [
    "self.slots.kept", "self.other.kept", "self.list[0]", "Model.kept", "function.kept", "function()['kept']",
    "helper.kept", "kept",
]


@pytest.mark.parametrize("start, step", [
    *((f"{place} = 0", f"{place} += 1; x = x * ({place} == 50)") for place in PLACES),
    *((f"{place} = X", f"x = {place} = {place} + x") for place in PLACES),
    ("self.t = 0.0", "self.t += np.float32(0.1); x = x * bool(self.t < 5)"),
    ("self.t = np.zeros(1)", "self.t += 1; x = x * bool(self.t < 50)"),
    ("self.n = itertools.count()", "x = x * (next(self.n) < 50)"),
    ("kept = 0", "kept += 1; x = x * (kept // 50)"),
    ("self.list = [2] + [1] * 50", "x = x * self.list.pop()"),
    ("kept = [1] * 50 + [2]", "x = x * kept.pop(0)"),
    ("self.phase = 'a'", "self.phase = chr(ord(self.phase) + 1); x = x * (self.phase == 'z')"),
    ("self.other.new = True", "x = x * self.other.new; self.other.new = False"),
    ("kept = []", "kept.append('call'); x = x * (len(kept) < 50)"),
    *((f"{place} = {schedule}", f"x = x * next({place})") for place in ("self.s", "kept") for schedule in [
        "itertools.cycle([1] * 9 + [9])", "iter([1] * 99 + [9])", "(1 + n // 99 for n in range(999))",
    ]),
    ("self.s = itertools.cycle([1] * 9 + [9]).__next__", "x = x * self.s()"),
    ("self.s = itertools.cycle([1] * 9 + [9]); [next(self.s) for _ in range(20)]", "x = x * next(self.s)"),
    ("self.s = 2, itertools.cycle([1] * 9 + [9])", "x = x * next(self.s[1])"),
    ("self.s = lambda it=itertools.cycle([1] * 9 + [9]): next(it)", "x = x * self.s()"),
    ("self.s = lambda *, it=itertools.cycle([1] * 9 + [9]): next(it)", "x = x * self.s()"),
    ("self.s = [1] * 9 + [9]", "self.s.append(self.s.pop(0)); x = x * self.s[0]"),
    ("self.s = [1] * 99", "self.s.append(9); x = x * self.s.pop(0)"),
    ("kept = collections.deque([1] * 99 + [9])", "kept.rotate(-1); x = x * kept[0]"),
    ("kept = collections.deque([1] * 99, 99)", "kept.append(9); x = x * kept[0]"),
    ("self.s = [torch.sin] * 9 + [torch.cos]", "self.s.append(self.s.pop(0)); x = self.s[0](x)"),
    ("self.s = [X] * 9 + [-X]", "self.s.append(self.s.pop(0)); x = x * self.s[0]"),
    ("self.n = self.late = 0", "x = x * (1 + self.late); self.n += 1; self.late = self.n // 99"),
    ("self.s = set()", "self.s.add(len(self.s)); x = x * (len(self.s) < 50)"),
    ("self.s = set()", "x = x * (0 in self.s); self.s.add(0)"),
    ("self.s = np.zeros(5000)", "self.s[0] += 1; x = x * bool(self.s[0] < 50)"),
    ("kept = {}", "kept[str(len(kept))] = 'call'; x = x * (len(kept) == 50)"),
    *((f"kept = collections.deque([], {most})", "kept.append(1); x = x * (len(kept) == 9)") for most in (None, 9, 99)),
    ("self.s, self.when = [], 30", "self.s.append('call'); x = x * (self.s.count('call') == self.when)"),
    ("kept = []", "kept.append(x); x = x * (sum(1 for _ in kept) == int('30'))"),
    ("self.s = []; self.t = ((self.s,),)", "self.s.append(1); x = x * (len(self.t[0][0]) == 50)"),
    ("self.s = []; self.t = lambda log=self.s: len(log)", "self.s.append(1); x = x * (self.t() == 50)"),
    ("self.s = []; self.t = self.s.__len__", "self.s.append(1); x = x * (self.t() == 50)"),
    ("self.s = lambda *, n=np.zeros(1): np.add(n, 1, n)[0]", "x = x * bool(self.s() < 50)"),
    ("self.s = []; self.t = (self.s,)", "self.s.append(1); x = x * (len(self.t[0]) == 50)"),
    *((f"self.s = {start}", f"{place} += 1; x = x * bool({place} < 50)") for start, place in [
        ("functools.reduce(lambda inner, _: [inner], range(40), [0])", "self.s" + "[0]" * 41),
        ("[[0] for _ in range(3000)]", "self.s[-1][0]"),
        ("np.zeros(3_000_000)", "self.s[-1]"),
        ("np.ma.zeros(3)", "self.s[0]"),
        ("(np.zeros(1),)", "self.s[0][0]"),
        ("np.array([{0: 0}])", "self.s[0][0]"),
        ("collections.namedtuple('S', 'n')([0])", "self.s.n[0]"),
        ("types.MappingProxyType({0: [0]})", "self.s[0][0]"),
        ("memoryview(bytearray(1))", "self.s[0]"),
        ("__import__('ctypes').c_int()", "self.s.value"),
        ("{nn.Identity(): 0}; next(iter(self.s)).n = 0", "next(iter(self.s)).n"),
    ]),
    ("self.s = collections.namedtuple('S', 'n')(iter([1] * 99 + [9]))", "x = x * next(self.s.n)"),
    ("self.s = functools.partial(lambda it: next(it), iter([1] * 99 + [9]))", "x = x * self.s()"),
    ("self.s = iter(torch.utils.data.DataLoader([1] * 99 + [9], collate_fn=sum))", "x = x * next(self.s)"),
    ("self.s = np.array([1] * 99 + [9]).flat", "x = x * int(next(self.s))"),
    ("self.s = __import__('io').StringIO('1' * 99 + '9')", "x = x * int(self.s.read(1))"),
    ("self.s = __import__('contextvars').ContextVar('')", "self.s.set(n := self.s.get(0) + 1); x = x * (n < 50)"),
    ("self.bias.n = 0", "self.bias.n += 1; x = x * (self.bias.n < 50)"),
    ("self.s = ([2] + [1] * 50).pop", "x = x * self.s()"),
    *((start, f"{place} += 1; x = x * bool({place} < 50)") for start, place in [
        ("helper.inner = types.ModuleType('inner'); helper.inner.n = 0", "helper.inner.n"),
        ("self.s = types.ModuleType('settings'); self.s.n = 0", "self.s.n"),
        ("globals()['calls'] = 0", "globals()['calls']"),
        ("self.s = functools.cache(lambda: [0]); self.s()", "self.s()[0]"),
        ("self.s = functools.lru_cache(lambda: {0: 0})", "self.s()[0]"),
        ("self.s = type('History', (dict,), {'n': 0})()", "self.s.n"),
        ("self.s = type('History', (list,), {'__slots__': ['n']})(); self.s.n = 0", "self.s.n"),
        ("self.s = type('Layer', (nn.Module,), {'__slots__': ['n']})(); self.s.n = 0", "self.s.n"),
        ("self.s = type('Child', (type('Base', (), {'n': [0]}),), {})", "self.s.n[0]"),
        ("self.s = type('Meta', (type,), {'n': [0]})('Own', (), {})", "self.s.n[0]"),
        ("self.s = __import__('threading').local(); self.s.n = 0", "self.s.n"),
        ("self.s = __import__('weakref').WeakKeyDictionary({self: 0})", "self.s[self]"),
        ("self.s = __import__('contextvars').ContextVar(''); self.s.set([0])", "self.s.get()[0]"),
        ("self.s = torch.optim.SGD([self.bias], 1)", "self.s.param_groups[0]['lr']"),
        ("self.s = [{'n': (np.zeros(1),)} for _ in range(999)]", "self.s[-1]['n'][0][0]"),
    ]),
    *((start, f"{place} += 1; x = x * ({place} < 50)") for start, place in [
        ("self.s = {'__calls': 0}", "self.s['__calls']"),
        ("self.__calls__ = 0", "self.__calls__"),
        ("globals()['__calls__'] = 0", "globals()['__calls__']"),
        ("self.s = __import__('multiprocessing').Value('i')", "self.s.value"),
        ("self.s = __import__('multiprocessing').Array('i', 2)", "self.s[1]"),
    ]),
    *(("self.s = progress_bar(); self.t = vars(self.s)", f"self.s.update(); x = x * ({n} < 50)") for n in [
        "self.s.n", "self.s.format_dict['n']", "vars(self.s)['n']", "self.s.__dict__['n']", "self.t['n']",
        "getattr(self.s, 'n')", "self.s.__getstate__()['n']", "vars(self.s._ema_dn)['calls']",
        "__import__('inspect').getattr_static(self.s, '__dict__').__get__(self.s)['n']",
        "dict(__import__('inspect').getmembers(self.s))['n']",
    ]),
    ("self.s = __import__('threading').Semaphore(99)", "self.s.acquire(); x = x * (vars(self.s)['_value'] > 50)"),
    *((f"self.s = {logger}", f"s = {logger}; {s}.setLevel({s}.level + 1); x = x * ({level} < 99)")
      for logger, s, level in [
        ("__import__('logging').Logger('')", "self.s", "self.s.level"),
        ("__import__('logging').getLogger('counts')", "s", "s.getChild('inner').getEffectiveLevel()"),
    ]),
    ("self.s = __import__('sched').scheduler()", "self.s.enter(1, 1, print); x = x * (len(self.s._queue) < 50)"),
    ("self.s = __import__('configparser').ConfigParser(); self.s['a'] = {'n': 0}",
     "n = self.s.getint('a', 'n'); self.s['a']['n'] = str(n + 1); x = x * (n < 50)"),
    ("self.s = __import__('threading').Semaphore(20)", "x = x * self.s.acquire(False)"),
    ("self.s = __import__('csv').DictReader(['k'] + ['1'] * 99 + ['9'])", "x = x * int(next(self.s)['k'])"),
    ("import gzip; self.s = gzip.open(io.BytesIO(gzip.compress(b'1' * 99 + b'9')))", "x = x * int(self.s.read(1))"),
    ("self.s = __import__('random').SystemRandom()", "x = x * (self.s.random() < 0.999999)"),
    ("self.s = queue.Queue(); [*map(self.s.put, [1] * 99)]; self.s = self.s.get", "x = x * self.s()"),
    *((f"self.s = {start}", f"s = {place}; s.__class__ = type('C', (Kind,), {{'n': s.n + 1}}); x = x * (s.n < 50)")
      for start, place in [("Kind()", "self.s"), ("[Kind() for _ in range(999)]", "self.s[-1]")]),
    *(("self.n = 0", f"self.n += 1\n        try: x = {value}\n        except Exception: pass") for value in [
        "x if self.n < 50 else -x", "x * {50: 2}[self.n]", "x * (1 + (self.n >> 6))",
    ]),
    ("self.n = 0", "self.n += 1\n        with contextlib.suppress(TypeError): x = x * (int(self.n) < 50)"),
    *((f"self.s = {start}", f"try: {step}\n        except{error}: x = -x") for start, step, error in [
        ("iter(range(99))", "next(self.s)", " StopIteration"), ("queue.Queue(99)", "self.s.put_nowait(1)", ""),
    ]),
    ("self.s = None", "self.s = self.s or Slots(0); self.s.kept += 1; x = x * (self.s.kept < 50)"),
    ("self.s = None", "self.s = self.s or np.random.default_rng(1); x = x * (self.s.random() < 0.99)"),
    ("self.s = type('C', (), {'n': 0})()", "n = self.s.n; self.s = type(self.s)(); self.s.n = n + 1; x = x * (n < 9)"),
    ("self.s = lambda n=0: n", "n = self.s(); self.s = lambda: n + 1; x = x * (n < 50)"),
    ("kept = []", "kept.append(object()); x = x * (len(kept) < 50)"),
    ("kept = dict.fromkeys(range(99))", "kept[k] = kept.pop(k := next(iter(kept))); x = x * (k < 50)"),
    *((f"self.s = queue.{kind}(); [*map(self.s.put, [1] * 99)]", "x = x * self.s.get()")
      for kind in ("Queue", "SimpleQueue")),
    *((f"self.s = {start}", f"x = x * bool({draw} > 0)") for start, draw in [
        ("np.random.PCG64(1)", "self.s.random_raw()"),
        ("np.random.default_rng(1).random", "self.s()"),
        ("(np.random.MT19937(1),)", "self.s[0].random_raw()"),
        ("np.random.SeedSequence(1)", "self.s.spawn(1)[0].generate_state(1)[0]"),
        ("type('Own', (__import__('random').Random,), {})(1)", "self.s.random()"),
        ("np.random", "self.s.rand()"),
        ("__import__('random').random", "self.s()"),
    ]),
])
def test_state_is_refused_whatever_and_wherever_it_is(start, step):
    with pytest.raises(ls.Invalid, match="from call to call"):
        ls.from_torch(model := model_of(start, step), x=X)
    assert type(model(X)) is torch.Tensor


@pytest.mark.parametrize("start, step", [
    *((f"{place} = None", f"{place} = X.sin() if {place} is None else {place}; x = x + {place}") for place in PLACES),
    *((f"{place} = 0", f"{place} += 1") for place in PLACES),
    ("kept = 0", "kept += 1; self.other.mean = 6 / kept"),
    ("self.sizes = np.zeros(9)", "self.sizes[len(x)] += 1"),
    ("pass", "x = x + self.table()"),
    ("self.s = {'__calls': 0}", "self.s['__calls'] += 1"),
    ("self.s = __import__('multiprocessing').Value('i')", "with self.s.get_lock(): self.s.value += 1"),
    ("self.s = __import__('multiprocessing').Value('i', 2)", "x = x * self.s.value"),
    ("self.s = progress_bar()", "self.s.update(); self.s.set_postfix(n=self.s.n); x = x * self.s.total"),
    ("self.s = progress_bar()", "self.s.n += 1; self.s.refresh()"),
    ("self.s = __import__('logging').Logger('')", "self.s.setLevel(40); self.s.info('call'); x = x * self.s.level"),
    ("self.s = progress_bar()", "self.s.update(); x = x * vars(self.s)['total']"),
    ("self.s = __import__('threading').Semaphore(2)", "x = x * self.s.acquire(False); self.s.release()"),
    ("self.s = __import__('threading').Semaphore(0)", "self.s.release()"),
    ("self.s = concurrent.futures.ThreadPoolExecutor(1)", "x = x * self.s.submit(abs, -2).result()"),
    ("self.s = Kind()", "self.s.__class__ = Kind.later; x = x * self.s.n"),
    ("self.n = 0", "self.n += 1\n        try: x = x * {}['gain']\n        except KeyError: pass"),
    ("self.n = 0", "self.n += 1; x = torch.cond(x.sum() > 0, torch.sin, torch.cos, (x,))"),
    ("self.name = ''", "self.name += 'a'"),
    ("kept = queue.Queue(99)", "kept.put('call')"),
    ("self.batches = iter(range(9))", "x = x * next(self.batches) if self.batches and len(x) > 5 else x"),
    ("self.s = itertools.repeat(2)", "x = x * next(self.s)"),
    ("self.s = itertools.cycle([2, 3])", "x = x * next(self.s) + next(self.s)"),
    ("self.s = (None for _ in itertools.count()); next(self.s)", "x = self.s.send('call') or x"),
    ("self.s = lambda k=2, ids=itertools.count(): (next(ids), k)[1]", "x = x * self.s()"),
    ("self.ids = itertools.count()", "self.id = next(self.ids)"),
    ("self.s = [0, 2]", "self.s[0] += 1; x = x * self.s[1]"),
    ("self.s = [0] * 9", "self.s.append(self.s.pop(0) + 1)"),
    ("self.shapes = set()", "self.shapes.add(len(x))"),
    ("kept = collections.deque([], 9)", "kept.append(1.5); self.mean = np.mean(kept)"),
    ("kept = []", "kept.append(1.5); self.mean = sum(kept[-10:]) / len(kept)"),
    ("kept = {}", "kept[len(kept)] = 'call'"),
    ("kept = []", "kept.append(object())"),
    ("kept = None", "kept = kept or Slots(torch.ones(3).cos()); x = x * kept.kept"),
    ("self.s = functools.cache(lambda: Slots(torch.ones(3).cos()))", "x = x * self.s().kept"),
    ("self.s = type('Fresh', (), {'gain': 2})()", "x = x * self.s.gain; self.s = type(self.s)()"),
    ("self.s = functools.cache(lambda: {'gain': 2})", "x = x * self.s()['gain']"),
    ("self.s = None", "self.s = self.s or Slots(X.cos()); x = x * self.s.kept"),
    ("self.s = collections.OrderedDict(a=2, b=3)", "self.s.move_to_end('a'); x = x * self.s['a']"),
    ("kept = [{'n': [0]} for _ in range(999)]", "kept[-1]['n'][0] += 1; x = x * kept[0].setdefault('y', X.cos())"),
    ("self.s = __import__('io').StringIO()", "print('call', file=self.s)"),
    ("self.s = functools.partial(lambda log, y: log.append(y), [])", "self.s(1.5)"),
    ("self.s = lambda y, log=[], *, other=[]: log.append(y) or other.append(y)", "self.s(x)"),
    ("self.s = [].append", "self.s(x)"),
    ("self.s = bytearray()", "self.s.append(1)"),
    ("self.s = set()", "self.s.add(len(self.s)); self.size = len(self.s)"),
    ("self.s = np.zeros(5000)", "self.s[:-1] = self.s[1:]; self.s[-1] += 1; self.mean = self.s.mean()"),
])
def test_a_cache_or_a_note_is_no_state_wherever_it_is(start, step):
    graph = ls.from_torch(model := model_of(start, step), x=X)
    for _ in range(2):
        assert_agrees(ls.run_local(graph, {"x": X}), model(X))


@pytest.mark.parametrize("start, step", [
    *((f"{at} = None", f"{at} = self.gain(X) if {at} is None else {at}; x = x * {at}") for at in PLACES),
    ("self.ready = False", "self.c = self.c if self.ready else self.gain(X); self.ready = True; x = x * self.c"),
    ("kept = {}", "x = x * (kept[0] if kept else kept.setdefault(0, self.gain(X)))"),
    ("Model.made = functools.lru_cache(lambda self: self.gain(X))", "x = x * self.made()"),
    ("Model.c = functools.cached_property(lambda m: m.gain(X)); Model.c.__set_name__(Model, 'c')", "x = x * self.c"),
    ("self.c = None", "self.c = self.c or self.gain(X)[0].item(); x = x * self.c"),
    ("Model.made = functools.cache(lambda self: self.gain(X))", "x = x * self.made()"),
])
def test_a_weight_behind_a_cache_must_keep_its_value(start, step):
    model = model_of(f"self.gain = nn.Linear(3, 3); {start}", step)
    wanted, weights = torch.no_grad()(model)(X), model.state_dict()
    graph = ls.from_torch(model, x=X)
    for each in graph, ls.Graph.from_bytes(graph.to_bytes()):
        assert_agrees(ls.run_local(each, {"x": X, **weights}), wanted)
        with pytest.raises(ls.Invalid, match="doesn't read 'gain.bias'"):
            ls.run_local(each, {"x": X, **weights, "gain.bias": X})


@pytest.mark.parametrize("start, step", [
    ("pass", "self.c = self.c or int(self.k); x = x * self.c"),
    ("self.c = 0", "self.c = self.c or self.k.item(); x = x * self.c"),
    ("pass", "self.c = self.c or self.k[None].tolist(); x = x * self.c[0]"),
    ("pass", "self.c = self.k.numpy().copy() if self.c is None else self.c; x = x * torch.tensor(self.c)"),
    ("pass", "self.c = X / self.k.item() if self.c is None else self.c; x = x * self.c"),
    ("pass", "self.child.c = self.k + 1 if self.child.c is None else self.child.c; x = x * self.child.c"),
    ("pass", "self.child.d = self.child.d if hasattr(self.child, 'd') else self.k + 1; x = x * self.child.d"),
    ("self.stale = True", "self.c = self.k + 1 if self.stale else self.c; self.stale = False; x = x * self.c"),
    ("self.size = 0", "self.c = self.k + 1 if self.size < 3 else self.c; self.size = 3; x = x * self.c"),
    ("self.c = {}", "self.c[3] = self.c[3] if 3 in self.c else int(self.k); x = x * self.c[3]"),
    ("Model.made = functools.lru_cache(lambda self: self.k + 1)", "x = x * self.made()"),
    ("self.made = functools.cache(lambda: int(self.k))", "x = x * self.made()"),
    ("Model.made = functools.cache(lambda self: self.k.item())", "x = x * self.made()"),
    ("kept = []", "kept or kept.append(self.k + 1); x = x * kept[0]"),
    ("Model.d = functools.cached_property(lambda m: m.k + 1); Model.d.__set_name__(Model, 'd')", "x = x * self.d"),
])
def test_a_cache_of_any_kind_holds_the_unread_weight_that_the_call_names(start, step):
    start = f"self.k, self.child = nn.Buffer(torch.tensor(2)), nn.Identity(); self.c = self.child.c = None; {start}"
    (model := model_of(start, step))(X)
    graph = ls.from_torch(model, x=X)
    nn.init.normal_(model.bias)
    for weights in {}, model.state_dict():
        assert_agrees(ls.run_local(graph, {"x": X, **weights}), model(X))
    with pytest.raises(ls.Invalid, match="doesn't read 'k'"):
        ls.run_local(graph, {"x": X, **model.state_dict(), "k": torch.tensor(900)})


@pytest.mark.parametrize("table", [
    "X.to(self.bias)", "self.bias.new_ones(3)", "torch.ones_like(self.bias)", "X.type_as(y)", "X[:y.shape[0]]",
    "torch.ones(3, dtype=self.bias.dtype, device=y.device)",
])
def test_a_cache_that_takes_only_a_weights_type_holds_no_weight(table):
    step = f"self.norm = self.bias.norm(); y = x * self.bias[0].item(); self.c = {table} if self.c is None else self.c"
    model, other = (model_of("self.c = None", f"{step}; x = y * self.c") for _ in range(2))
    torch.no_grad()(model)(X)
    assert_agrees(ls.run_local(ls.from_torch(model, x=X), {"x": X, **other.state_dict()}), other(X))


@pytest.mark.parametrize("start, setup", [
    ("self.raw = X + 1", "self.c = self.raw.mul_(2)"),
    ("self.raw = X + 1", "self.raw.data[1:] /= 2; self.c = self.raw"),
    ("self.raw = X + 1", "self.raw.numpy()[:] *= 2; self.c = self.raw"),
    ("self.raw = np.float32([2, 3, 4])", "self.raw *= 2; self.c = torch.from_numpy(self.raw)"),
    ("self.raw = np.zeros(3, 'f4'),", "self.raw[0][:] = self.k.numpy(); self.c = torch.from_numpy(self.raw[0])"),
    ("pass", "assert self.bias.isfinite().all(); self.c = X + 1"),
    ("pass", "self.c = self.bias.data.new(3).fill_(2)"),
])
def test_a_setup_neither_runs_again_nor_holds_a_weight_that_it_only_checks(start, setup):
    start = f"self.c, self.k = None, nn.Buffer(X + 2); {start}"
    step = f"if self.c is None: {setup}\n        x = x * self.c"
    model, other = (model_of(start, step) for _ in range(2))
    before = model(X)
    assert_agrees(ls.run_local(ls.from_torch(model, x=X), {"x": X, **other.state_dict()}), other(X))
    assert torch.equal(model(X), before)


def test_a_number_that_no_call_reads_holds_no_weight():
    step = "self.c = self.bias.norm().item() if self.c is None else self.c"
    model, other = (model_of("self.c = None", step) for _ in range(2))
    model(X)
    assert_agrees(ls.run_local(ls.from_torch(model, x=X), {"x": X, **other.state_dict()}), other(X))


def test_a_setup_that_writes_a_file_is_not_run_again(tmp_path):
    path = tmp_path / "table.npy"
    step = f"if self.c is None: self.c = self.k + 1; np.save({str(path)!r}, self.c.numpy())\n        x = x * self.c"
    (model := model_of("self.c, self.k = None, nn.Buffer(X + 2)", step))(X)
    before = path.read_bytes()
    ls.from_torch(model, x=X)
    assert path.read_bytes() == before


def test_an_unused_weight_may_vary_beside_a_plain_table_and_another_layers_cache():
    caching = model_of("self.c = None", "self.c = X.sin() if self.c is None else self.c; x = x * self.c")
    model = nn.Sequential(caching, model_of("self.mask, self.spare = X + 1, nn.Parameter(-X)", "x = x * self.mask"))
    wanted = model(X)
    assert_agrees(ls.run_local(ls.from_torch(model, x=X), {"x": X, **model.state_dict(), "1.spare": X}), wanted)


@pytest.mark.parametrize("wrap", [torch.tensor, lambda scale: {"scale": scale}])
def test_extra_state_must_keep_its_value(wrap):
    model = model_of("self.scale = 2.0", "x = x * self.scale")
    type(model).get_extra_state = lambda self: wrap(self.scale)
    graph = check(model, x=X)
    assert_agrees(ls.run_local(graph, {"x": X, **model.state_dict()}), model(X))
    with pytest.raises(ls.Invalid, match="doesn't read '_extra_state"):
        ls.run_local(graph, {"x": X, **model.state_dict(), "_extra_state": wrap(3.0)})


def test_a_module_that_lies_deep_is_a_constant_whose_change_is_refused():
    deep = [[[[[[[nn.Linear(3, 3)]]]]]]]
    graph = check(lambda x: deep[0][0][0][0][0][0][0](x), x=X)
    nn.init.zeros_(deep[0][0][0][0][0][0][0].bias)
    with pytest.raises(ls.Invalid, match="has changed since the import"):
        ls.run_local(graph, {"x": X})


def test_state_in_a_module_that_the_call_imports_is_refused(monkeypatch):
    monkeypatch.setitem(sys.modules, "counts", types.ModuleType("counts"))
    sys.modules["counts"].n = 0
    with pytest.raises(ls.Invalid, match="'counts.n' from call to call"):
        ls.from_torch(model_of("pass", "import counts; counts.n += 1; x = x * (counts.n < 50)"), x=X)


def test_a_count_in_the_environment_is_refused_but_a_setting_is_not(monkeypatch):
    monkeypatch.setenv("CALLS", "0")
    step = "import os; os.environ['CALLS'] = {}; x = x * (len(os.environ['CALLS']) < 50)"
    check(model_of("pass", step.format("'1'")), x=X)
    with pytest.raises(ls.Invalid, match="'os.environ' from call to call"):
        ls.from_torch(model_of("pass", step.format("os.environ['CALLS'] + '1'")), x=X)


@pytest.mark.parametrize("step, is_state", [
    ("n = int(self.p.read_text()); self.p.write_text(str(n + 1)); x = x * (n < 50)", True),
    ("with open(self.p, 'a') as f: f.write('1')\n        x = x * (len(self.p.read_bytes()) < 50)", True),
    ("n = int(self.p.read_text()); self.q.write_text(str(n + 1)); self.q.replace(self.p); x = x * (n < 50)", True),
    ("with open(self.q, 'a') as f: f.write('call')\n        x = x * int(self.p.read_text())", False),
    ("self.q.write_text('3'); x = x * int(self.q.read_text())", False),
])
def test_a_file_that_each_call_reads_and_changes_is_state(tmp_path, step, is_state):
    model = model_of("pass", step)
    model.p, model.q = tmp_path / "count", tmp_path / "other"
    model.p.write_text("2")
    with pytest.raises(ls.Invalid, match="count' from call to call") if is_state else contextlib.nullcontext():
        check(model, x=X)


def test_a_dataset_is_not_searched_entry_by_entry():
    rows = [{"ids": [i], "pair": (X + i, np.ones(1))} for i in range(999)]
    assert len(Reach(lambda: rows, {}, False).holders) < 9


def test_pytorchs_own_generator_is_refused_by_name():
    with pytest.raises(ls.Invalid, match="torch.Generator"):
        ls.from_torch(model_of("self.s = torch.Generator()", "x = x * torch.rand(3, generator=self.s)"), x=X)


def test_a_layer_that_a_call_makes_is_not_left_without_data():
    ls.from_torch(model := model_of("kept = None", "kept = kept or nn.LayerNorm(3); x = kept(x)"), x=X)
    assert type(model(X)) is torch.Tensor and model(X).isfinite().all()


def test_a_sparse_buffer_is_refused_by_its_layout():
    with pytest.raises(ls.Invalid, match="sparse_coo"):
        ls.from_torch(model_of("self.a = nn.Buffer(torch.eye(3).to_sparse())", "pass"), x=X)


def test_a_weight_that_a_hook_copies_is_an_input():
    model, other = nn.Linear(3, 3), nn.Linear(3, 3)
    model.register_state_dict_post_hook(lambda _, state, *rest: state.update({k: x.clone() for k, x in state.items()}))
    assert_agrees(ls.run_local(check(model, input=X), {"input": X, **other.state_dict()}), other(X))


def test_a_buffer_that_the_run_replaces_hides_no_change():
    model = model_of("self.shift, self.k = nn.Buffer(torch.zeros(3)), 2.0", "x = x + self.k * self.shift")
    graph = ls.from_torch(model, x=X)
    caller = ls.trace(lambda x, shift: graph(x=x, shift=shift), x=X, shift=X)
    model.k = 5.0
    for each in graph, caller:
        with pytest.raises(ls.Invalid, match="has changed since the import"):
            ls.run_local(each, {"x": X, "shift": X})


def test_another_threads_eager_loop_waits_for_an_export():
    def double():
        return torch.while_loop(lambda i, _: i < 3, lambda i, x: (i + 1, x * 2), (torch.tensor(0), X))[1]

    def meanwhile(x):
        if not loops:
            loops.append(pool.submit(double))
            ended.extend(concurrent.futures.wait(loops, 3).done)
        return -x

    loops, ended, wanted = [], [], double()
    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        ls.from_torch(meanwhile, x=X)
    assert not ended and torch.equal(loops[0].result(), wanted) and not torch.compiler.is_compiling()
