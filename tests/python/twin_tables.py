"""Two writers give the same bytes for different numbers."""

import io

import numpy as np
import pandas as pd

import loomsplit as ls


def saved(rows, **options):
    np.savetxt(text := io.StringIO(), rows, **{"fmt": "%g", "comments": "", **options})
    return text.getvalue()


def framed(rows, columns=None, index=None, **options):
    return pd.DataFrame(rows, index, columns).to_csv(**{"index": index is not None, "float_format": "%g", **options})


TWO_LEVELS = pd.MultiIndex.from_tuples([(4, 7), (9, 2)])
FRACTIONS = pd.MultiIndex.from_tuples([(0.5, 7.5), (9.5, 0.25)])
INDEXED = framed([[726, 570]] * 2, ["x", "t"], [0.25, 0.5], sep=" ", index_label=False)
# The text, its numbers, and another writer's text for other numbers.
FORMS = {
    "a title above pandas' header": ("Results\n" + framed([894, 7]), [894, 7], framed([0, 894, 7], ["Results"])),
    "a header of fractions": (framed([[1.5, 2.5]], [400.5, 450.5]), [1.5, 2.5],
                              saved([[400.5, 450.5], [1.5, 2.5]], delimiter=",")),
    "an index below a gap": (INDEXED.replace("t\n", "t\n\n"),
                             [[726, 570]] * 2, saved([[0.25, 726, 570], [0.5, 726, 570]], header="x t\n")),
    "an index before integers": (framed([5, 25], ["x"], [7, 2], index_label=False), [5, 25],
                                 framed([7.5, 2.25], ["x"], sep=";", decimal=",")),
    "an empty last column": (framed([[1.5, 2, None]] * 2, header=False), [[1.5, 2, np.nan]] * 2,
                             saved([[1.5, 2]] * 2, fmt="%g,", delimiter="")),
    "an empty column between spaces": (framed([[3.5, None, 6.5]] * 2, header=False, sep=" "), [[3.5, np.nan, 6.5]] * 2,
                                       saved([[3.5, 6.5]] * 2, delimiter="  ")),
    "an empty last cell": (saved(["1.5", "2", ""], fmt="%s"), [1.5, 2, np.nan], saved([1.5, 2]) + "\n"),
    "one name above two indexes": (framed([1.5, 2.5], ["x"], TWO_LEVELS, index_label=False), [1.5, 2.5],
                                   saved([[4, 7, 1.5], [9, 2, 2.5]], delimiter=",", header="x")),
    "an index with repeats": (framed([5, 25], ["x"], [7, 7], index_label=False), [5, 25],
                              framed([7.5, 7.25], ["x"], sep=";", decimal=",")),
    "two indexes of fractions": (framed([1.5, 2.5], ["x"], FRACTIONS, index_label=False), [1.5, 2.5],
                                 saved([[0.5, 7.5, 1.5], [9.5, 0.25, 2.5]], delimiter=",", header="x")),
    "an index below words and a gap": (
        framed([726, 12], ["wind speed"], [0.25, 0.5], index_label=False).replace("d\n", "d\n\n"), [726, 12],
        saved([[0.25, 726], [0.5, 12]], delimiter=",", header="wind speed\n")),
    "an index below a name's colon": (framed([726, 12], ["my x:"], [0.25, 0.5], index_label=False), [726, 12],
                                      saved([[0.25, 726], [0.5, 12]], delimiter=",", header="my x:")),
    "an empty column after exponents": (framed([[1.5, None]] * 2, header=False, sep="\t", float_format="%16.7e"),
                                        [[1.5, np.nan]] * 2, saved([1.5] * 2, fmt="%16.7e\t")),
}
# These are also plain tables, with no title, spare delimiter or decimal comma.
PLAIN = ["a title above pandas' header", "a header of fractions", "an empty column between spaces",
         "an empty last cell"]
# The others are also ordinary tables under a title, or MATLAB's.
NEED_A_SHAPE = [*PLAIN, "two indexes of fractions", "an index below words and a gap", "an index below a name's colon",
                "an empty column after exponents"]


def is_right_or_refused(form, path, shape=None):
    text, numbers, other = FORMS[form]
    if text != other:
        raise RuntimeError(f"the bytes can tell: {text!r}, {other!r}")
    path.write_text(text)
    try:
        return np.array_equal(ls.read_array(path, "float64", shape), numbers, equal_nan=True)
    except ls.Invalid:
        return True
