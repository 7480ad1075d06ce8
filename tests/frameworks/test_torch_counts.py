"""A count of calls, in a number or as a list's length, may time a model's messages but not change its values."""

import importlib.util
import pickle

import pytest
import torch
from torch_support import assert_agrees

import loomsplit as ls

X = torch.arange(3.0)


@pytest.fixture
def model_with(tmp_path):
    def make(step):
        (path := tmp_path / "counting.py").write_text("""
import io, logging, numpy as np, torch, tqdm
log, past, sizes, file = logging.getLogger("counting"), [], [], io.StringIO()
bar = tqdm.tqdm(file=io.StringIO())

class Model(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.n, self.gain, self.logger = 0, 2, log

    def info(self):
        self.gain = 3

    def label(self):
        return f"step {self.n}"

    def report(self, text, *more):
        self.logger.debug(text.upper(), *more)

    def obey(self, text):
        self.gain = 2 + text.endswith("50")

    def forward(self, x):
        self.n += 1
        past.append(x)
        STEP
        return x * self.gain
""".replace("STEP", step.replace("\n", "\n        ")))
        spec = importlib.util.spec_from_file_location("counting", path)
        spec.loader.exec_module(module := importlib.util.module_from_spec(spec))
        return module.Model()

    return make


@pytest.mark.parametrize("step", [
    "if self.n % 100 == 0: print(f'call {self.n:d}', x.abs().max().item())",
    "if self.n > 50 and self.n % 10 == 0:\n    logging.debug('call %d', self.n)",
    "if not self.n % 100: self.logger.warning(f'call {self.n:5d} of {len(x)}')",
    "if len(past) % 2 == 0: log.debug('call %s', x.sum())",
    "if self.n % 100: pass\nelse: log.warning('call %d', self.n)",
    "if type(self.n) is int and self.n % 100 == 0: print('call')",
    "if self.n in (10, 20): log.info('early')\nelif self.n == 30: log.info('late')",
    "if len(past) == 50: past.clear()",
    "if len(past) > 50: del past[0]",
    "if len(past) == 50: print('call', np.mean([y.mean().item() for y in past]))",
    "if len(past) % 50 == 0: print(f'call {torch.stack(past).mean():.3f}')",
    "if len(past) > 50: past.pop(0)",
    "x = past[-1]",
    "print('step', self.n, f'{self.n} of {len(x)}', 'step %s' % self.n, 'step {}'.format(self.n), sep=str(self.n))",
    "logging.getLogger('other').error('step %s', self.n)",
    "text = 'step ' + str(self.n)\ntext += f' of {len(past)}'\nlogging.getLogger('other').info(text)",
    "print(', '.join(f'{key}={n}' for key, n in {'step': self.n}.items()))",
    "self.report(f'step {self.n}'); print(self.label())",
    "bar.update(); bar.set_description(f'step {self.n}'); bar.set_postfix(step=self.n); file.write(f'{bar.n}')",
    "past.append(f'step {self.n}')",
    "print(f'step {self.n:05d}, {self.n / 9:.1%}', 'step %d, %.2f' % (self.n, self.n / 9), '{:d}'.format(self.n))",
    "parts = ['step']\nparts.append(str(self.n))\nprint(' '.join(parts), bar, bar.format_dict['n']); bar.update()",
    "sizes.append(len(x)); self.mean = np.array(sizes).mean(); self.rate = 1 / self.n",
    "for _ in tqdm.trange(2, desc=f'step {self.n}', disable=True): bar.postfix = f'step {self.n}'",
    "bar.update()\nif bar.n == 50: bar.close()",
    "bar.update(); print(vars(bar)['n'], vars(bar))",
    "where = f'step {self.n}'\nassert x.dim(), where\nif not len(x): raise ValueError(where)",
    "x = (lambda y: print(f'step {self.n}') or y)(x)",
    "with torch.profiler.record_function(f'step {self.n}'): x = x + 1",
    "x = torch.cond(x.sum() > 0, lambda y: y * len(y), lambda y: -y, (x,))",
])
def test_a_count_that_changes_no_value_is_no_state(model_with, step, capsys, caplog):
    graph = ls.from_torch(model := model_with(step), x=X)
    assert_agrees(ls.run_local(graph, {"x": X}), model(X))
    assert "call" not in capsys.readouterr().out and not [x for x in caplog.records if x.name == "counting"]


@pytest.mark.parametrize("step", [
    "if self.n == 50: print('now'); x = -x",
    "if self.n != 50: print('not yet')\nelse: return x",
    "if self.n == 50: self.info()",
    "if self.n == 50: print(self.info())",
    "if self.n == 50 and self.info(): print('now')",
    "if (late := self.n > 50): print('late')\nx = x * late",
    "x = x + 1\nif self.n == 50: print(x.neg_())",
    "if len(past) == 50: total = torch.stack(past).sum(); past.clear()",
    "x = past[len(past) - 1]",
    "past.append(-x)\nif len(past) == 50: del past[-1]\nx = past[-1]",
    "text = str(self.n)\nprint(text)\nx = x * (text != '50')",
    "self.obey(f'step {self.n}')",
    "x = x * (self.label() != 'step 50')",
    "self.text = str(self.n)\nx = x * (self.text != '50')",
    "past.append(str(self.n))\nx = x * (past[-1] != '50')",
    "print(x := x * (repr(self.n) != '50'))",
    "texts = []\ntexts.append(f'{self.n}')\nx = x * ('50' not in texts)",
    "try: x = x * (str(self.n) != '50')\nexcept Exception: pass",
    "try: raise ValueError(str(self.n))\nexcept ValueError as error: x = x * (error.args != ('50',))",
    "text = io.StringIO()\nprint(self.n, file=text)\nx = x * ('50' not in text.getvalue())",
    "file.seek(0); file.write(str(self.n)); x = x * (file.getvalue() != '50')",
    "bar.set_description(str(self.n)); x = x * ('50' not in bar.desc)",
    "past.append('%d' % self.n)\nx = x * (past[-1] != '50')",
    "try: 1 / (50 - self.n)\nexcept ZeroDivisionError: x = -x",
    "print = self.info\nif self.n == 50: print()",
    *(f"x = x * ({test})" for test in [
        "len(past) == 7", "7 != len(past)", "len(past) - 1 in (8, 9)", "5 < len(past) < 7", "len(past) % 11 == 5",
        "len(past) // 10 == 4", "100 - len(past) == 4", "len(past) >= 30_000", "len(past) in {30, 60}",
        "{30: 2}.get(len(past), 1)", "len(past) * 32 == 960", "0.3 <= len(past) / 100 < 0.6", "float(len(past)) == 9",
        "sum(1 for _ in past) == 3", "len(past[:9]) == 6", "(not len(past) % 11)", "past.__len__() == 40",
        "str(self.n) != '50'", "{'50': 2}.get(f'{self.n}', 1)", "'50' in '%s' % self.n", "str([self.n]) == '[50]'",
        "any(str(n) == '50' for n in [self.n])", "'50' in map(str, [self.n])", "str(len(past)).endswith('50')",
        "f'{self.n:d}' != '50'", "'%d' % self.n != '50'", "sizes.append(1) or np.size(sizes) < 50",
        "np.array2string(np.array([self.n])) != '[50]'",
    ]),
])
def test_a_count_that_may_change_a_value_is_refused(model_with, step):
    with pytest.raises(ls.Invalid, match="from call to call"):
        ls.from_torch(model_with(step), x=X)


def test_a_noted_length_is_pickled_as_a_number():
    past, lengths = [], []
    ls.from_torch(lambda x: past.append(x) or lengths.append(len(past)) or -x, x=X)
    assert b"loomsplit" not in pickle.dumps(lengths)


def test_a_count_in_a_closures_list_may_time_a_message():
    def step(x):
        calls[0] += 1
        if calls[0] % 100 == 0:
            print("a hundred more")
        return -x

    calls = [0]
    assert_agrees(ls.run_local(ls.from_torch(step, x=X), {"x": X}), -X)
