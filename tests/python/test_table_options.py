"""A table with several readings is refused, and the option that the refusal names settles it."""

import collections
import functools

import generated_tables
import numpy as np
import pytest
import twin_tables

import loomsplit as ls


@pytest.fixture
def file(tmp_path):
    def write(text):
        (tmp_path / "table.txt").write_text(text)
        return tmp_path / "table.txt"

    return write


def read_x(path, **options):
    return ls.read_inputs(ls.trace(lambda x: x, x=np.zeros(2)), x=path, **options)["x"]


def column_x(path, **options):
    return ls.read_columns(path, **options)["x"]


def assert_settles(read, options, want):
    with pytest.raises(ls.Invalid, match="|".join(f"give.* {name}" for name in options)):
        read()
    assert read(**options).tolist() == want


@pytest.mark.parametrize("read", [read_x, column_x])
@pytest.mark.parametrize("text, options", [
    ("Time,x,y\n10:00,10,1.5,\n10:01,20,2.5,\n", {"index": False}),
    ("x y\n1 10 1.5\n2 20 2.5\n", {"index": 1}),
    ("t,x\n0,10,1.5\n1,20,2.5\n", {"index": 0}),
    (" x y\n10  1.5\n20  2.5\n", {"delimiter": "spaces", "index": 0}),
    (" yyy x\n1 10\n2 20\n", {"index": 0}),
    ("         x         y\n  10.0      0.15E+02\n  20.0      0.25E+02\n", {"index": 0}),
    ("t x\nx m\n0.5 10\n1.5 20\n", {"header": 2}),
    ("# t,x\n# x,m\n0.5,10\n1.5,20\n", {"header": 2}),
    ("t,x\n\nx,m\n0.5,10\n1.5,20\n", {"header": 3}),
    ("# from savetxt\n# y x\n1 10\n2 20\n", {"skip": 1}),
    ("Values of x\nx y z\n10 1 2\n20 3 4\n", {"skip": 1}),
    ("x,results\n# y,x\n487,10\n909,20\n", {"skip": 1}),
    ("# x y\n10,7\n20,25\n", {"delimiter": ",", "header": True}),
    ("x, y\n10,0 1,5\n20,0 2,5\n", {"header": True}),
    ("name x yy\na 10 2.5\nb 20 3.5\n", {"delimiter": "spaces"}),
    (" x kind ok\n0 10 a yes\n1 20 b no\n", {"delimiter": "spaces"}),
    ("y;x\n1;10.000\n2;20.000\n", {"decimal": "."}),
    ("y:x\n1:10\n2:20\n", {"delimiter": ":"}),
])
def test_an_option_settles_a_name(file, read, text, options):
    assert_settles(lambda **given: read(file(text), **given), options, [10, 20])


@pytest.mark.parametrize("text, options", [
    ("x note\n0 10 \n1 20 \n", {"delimiter": " ", "index": 1}),
    ("x,note\n7.5,10,\n0.5,20,\n", {"index": True}),
    ("x values\n 10\n 20\n", {"delimiter": "spaces"}),
    ("x (m)\n 10\n 20\n", {"delimiter": "spaces"}),
    ("   mean x\n0      10\n1      20\n", {"index": 1}),
    ("   x [m]\n0     10\n1     20\n", {"index": 1}),
    ("    name    x\nok         10\nno         20\n", {"delimiter": "spaces", "index": 1}),
    ("name     city  x\n   a New York 10\n   b San Jose 20\n", {"delimiter": "spaces", "index": 1}),
    ("  city  X (EUR)\n  Oslo       10\nBergen       20\n", {"delimiter": "spaces", "skip": 1}),
    ("Timestamp         x   ok\n2024-01-01 10:00  10  OK\n2024-01-02 10:00  20  OK\n",
     {"delimiter": "spaces", "index": 1}),
])
def test_an_option_settles_a_vector(file, text, options):
    assert_settles(lambda **given: read_x(file(text), **given), options, [10, 20])


@pytest.mark.parametrize("text, options, want", [
    ("0\n7\n4\n", {"header": True}, [7, 4]),
    ("depth\n1 250\n2 500\n", {"index": 1}, [250, 500]),
    ("1 250\n17 050\n", {"delimiter": "spaces"}, [[1, 250], [17, 50]]),
    ("0\n7\n4\n", {"header": False}, [0, 7, 4]),
    ("0 1\n1 2\n", {"header": False}, [[0, 1], [1, 2]]),
    ("# edges\n0\t1\n1\t2\n", {"header": False}, [[0, 1], [1, 2]]),
    ("# from,to\n0,1\n1,2\n", {"header": False}, [[0, 1], [1, 2]]),
    ("# from,to\n0,1\n1,2\n", {"header": True}, [1, 2]),
    ("Run 7\n0\n7\n4\n", {"skip": 1, "header": True}, [7, 4]),
    ("Tank,B\n0\n7\n4\n", {"skip": 1, "header": True}, [7, 4]),
    ("Results\n0\n7.5\n4.0\n", {"skip": 1, "header": True}, [7.5, 4]),
    ("Tank,B\n0,1\n7,1.5\n4,2.5\n", {"skip": 1, "header": True}, [[7, 1.5], [4, 2.5]]),
    ("u\n0\n7.5\n", {"header": True}, [0, 7.5]),
    ("2020;2021\n15;25\n35;45\n", {"header": True}, [[15, 25], [35, 45]]),
    ("2020\n1.5\n2.5\n", {"header": True}, [1.5, 2.5]),
    ("Sales;EUR\n2021;2020\n1,5;2\n", {"skip": 1, "header": True}, [1.5, 2]),
    ("400\t450\n0.25\t0.5\n", {"header": False}, [[400, 450], [0.25, 0.5]]),
    ("662 688  72\n485 652  431\n", {"delimiter": "spaces"}, [[662, 688, 72], [485, 652, 431]]),
    ("Tank;B\n\n0;1\n7;4\n", {"skip": 1, "header": True}, [7, 4]),
    ("u\n\n0.5,4\n\n1.0,7\n\n", {"index": 1}, [4, 7]),
    ("    lab  u\ntrial 1  4\ntrial 2  7\n", {"skip": 1, "header": False, "delimiter": "spaces", "index": 2}, [4, 7]),
    ("Raw values\n0 1\n1.5 2.5\n", {"skip": 1, "header": True}, [1.5, 2.5]),
    ("var   x \n1    199\n2    854\n", {"index": 1}, [199, 854]),
    ("country,2020,2021\nChad,1.5,2\n", {"header": True}, [1.5, 2]),
    ("Weights, kg\nAnna\t61,5\nBob\t82,25\n", {"header": False}, [61.5, 82.25]),
    (",v,v\n,min,max\nk,,\np,1,2\nq,3,4\n", {"header": 3}, [[1, 2], [3, 4]]),
    (",v,v\n,1,2\np,1,2\nq,3,4\n", {"header": 2}, [[1, 2], [3, 4]]),
    ('Report\n""\nx\n1\n2\n', {"skip": 2}, [1, 2]),
    ("1,5\n2,25\n", {"decimal": ","}, [1.5, 2.25]),
    ("1,5\n2,25\n", {"delimiter": ","}, [[1, 5], [2, 25]]),
    ("x\n0,100.0\n1,200.0\n", {"delimiter": ",", "index": 1}, [100, 200]),
    ("var   x     y\n0   1.5  10.5\n1   2.5  20.5\n", {"index": 1}, [[1.5, 10.5], [2.5, 20.5]]),
    ("a,b\n0,1.5,2\n1,4,5\n", {"index": 1}, [[1.5, 2], [4, 5]]),
    ("Sensor,May\n0,1.5,2\n1,4,5\n", {"index": 0}, [[0, 1.5, 2], [1, 4, 5]]),
    ("a\tb\n1,5\t2\t\n4\t5\t\n", {"index": 0}, [[1.5, 2], [4, 5]]),
    ("Time,x\n10:00,1.5,\n10:01,2.5,\n", {"index": 0}, [1.5, 2.5]),
    (",,x\n0,0,1.5\n0,1,2.5\n", {"index": 2}, [1.5, 2.5]),
    ("x t\n\n0.25 726 570\n0.5 12 13\n", {"index": 1}, [[726, 570], [12, 13]]),
    ("x t\n\n0.25 726 570\n0.5 12 13\n", {"skip": 1}, [[0.25, 726, 570], [0.5, 12, 13]]),
    ("x\n\n0.25;726\n0.5;12\n", {"index": 1}, [726, 12]),
    ("wind speed\n0.25,726\n0.5,12\n", {"index": 1}, [726, 12]),
    ("x\n4,7,1.5\n9,2,2.5\n", {"index": 2}, [1.5, 2.5]),
    ("x\n4,7,1.5\n9,2,2.5\n", {"skip": 1}, [[4, 7, 1.5], [9, 2, 2.5]]),
    ("x\n0.5\t0.25\t1.5\n0.5\t0.75\t2.5\n", {"index": 2}, [1.5, 2.5]),
    ("x\n5,7,3,1.5\n4,2,3,2.5\n", {"index": 3}, [1.5, 2.5]),
    ("1.5,2,\n3.5,4,\n", {"delimiter": ","}, [[1.5, 2], [3.5, 4]]),
    ("1,5\t2\t\n3,5\t4\t\n", {"delimiter": "tab"}, [[1.5, 2], [3.5, 4]]),
])
def test_an_option_settles_an_array(file, text, options, want):
    assert_settles(lambda **given: ls.read_array(file(text), **given), options, want)


@pytest.mark.parametrize("text", [
    "# x, y, name\n10.0,1.5,run 1\n20.0,2.5,run 2\n",
    "Results\n# y,x\n487,10\n909,20\n",
    "Results\n\n# y x\n0 10\n1 20\n",
    "element    x   y   z\nH  10.00 0.200 0.300\nO  20.00 1.200 1.300\n",
])
def test_readings_that_are_not_complete_need_no_option(file, text):
    assert read_x(file(text)).tolist() == column_x(file(text)).tolist() == [10, 20]


def test_commas_that_no_format_of_decimals_writes_may_follow_an_index(file):
    assert_settles(lambda **given: read_x(file("x\n48,10\n6,7\n"), **given), {"delimiter": ",", "index": 1}, [10, 7])


def test_a_name_above_pairs_is_read_where_they_are_no_index_and_integers(file):
    for above, whole in [("x\n", 2), ("x\n", 7), ("wind speed\n\n", 2)]:
        path = file(f"{above}7,5\n{whole},25\n")
        assert_settles(functools.partial(read_x, path), {"decimal": ","}, [7.5, whole + 0.25])
        assert read_x(path, delimiter=",", index=1).tolist() == [5, 25]
    assert ls.read_array(file("x\n" + "7,5\n" * 200 + "7,05\n"), float, (201,))[-1] == 7.05
    for text, want in [("7,5\n2,05", [7.5, 2.05]), ("7,5\n-0,25", [7.5, -0.25]), ("7,5\n7", [7.5, 7])]:
        assert read_x(file("x\n" + text)).tolist() == want
    assert read_x(file("7,5\n2,25\n")).tolist() == [7.5, 2.25]


@pytest.mark.parametrize("text", ["Results\n4,7,1\n9,2,2\n", "My results\n\n4 7 1\n9 2 2\n", "4;7;1;\n9;2;2;\n"])
def test_a_shape_settles_a_title_or_a_spare_delimiter(file, text):
    assert ls.read_array(file(text), shape=(2, 3)).tolist() == [[4, 7, 1], [9, 2, 2]]


@pytest.mark.parametrize("text, want", [
    ("from,to\n0,1\n1,2\n", [[0, 1], [1, 2]]),
    ("t\n0\n0.5\n1\n", [0, 0.5, 1]),
    ("1990;2001\n1985;2020\n", [[1990, 2001], [1985, 2020]]),
    ("Results of May\n\n0.25 726 570 1 2\n", [0.25, 726, 570, 1, 2]),
    ("My results\n\n0.25  726  570\n0.75   12   13\n", [[0.25, 726, 570], [0.75, 12, 13]]),
    ("My results\n\n0.25,726\n0.75,12\n", [[0.25, 726], [0.75, 12]]),
    ("Results\n\n4,7,1\n9,2,2\n", [[4, 7, 1], [9, 2, 2]]),
    ("Results\n0.5,7.5,1\n1.5,2.5,2\n", [[0.5, 7.5, 1], [1.5, 2.5, 2]]),
    ("Results\nx,y,t\n4,7,1\n9,2,2\n", [[4, 7, 1], [9, 2, 2]]),
    ("662 688  72\n485  52 431\n", [[662, 688, 72], [485, 52, 431]]),
    ("1.5  2\n13.5  4\n", [[1.5, 2], [13.5, 4]]),
    ("x,y,\n1.5,2,\n3.5,4,\n", [[1.5, 2], [3.5, 4]]),
    ("# x,y\n1.5,2,\n3.5,4,\n", [[1.5, 2], [3.5, 4]]),
    ("1.5,2,\n3.5,4\n", [[1.5, 2], [3.5, 4]]),
    ("   1.5000000e+00\t  -2.0000000e+00\t\n   3.5000000e+00\t   4.0000000e+00\t\n", [[1.5, -2], [3.5, 4]]),
    (">>>>>Begin Spectral Data<<<<<\n400.25\t726\n400.75\t12\n", [[400.25, 726], [400.75, 12]]),
    ("Counts:\n4,7,1\n9,2,2\n", [[4, 7, 1], [9, 2, 2]]),
    ("1.5 2 \n3.5 4 \n", [[1.5, 2], [3.5, 4]]),
    ("x       t       \n743     825     \n74      1       \n", [[743, 825], [74, 1]]),
    ("Results, 2024\n        x\nrow0  715\nrow1  991\n", [715, 991]),
    ("Output of 7 May\n        x\nrow0  715\nrow1  991\n", [715, 991]),
])
def test_what_one_ordinary_writer_gives_needs_no_option(file, text, want):
    assert ls.read_array(file(text)).tolist() == want


@pytest.mark.parametrize("form", twin_tables.FORMS)
def test_a_table_with_the_bytes_of_another_is_not_misread(tmp_path, form):
    assert twin_tables.is_right_or_refused(form, tmp_path / "table.txt", np.shape(twin_tables.FORMS[form][1]))
    assert form in twin_tables.NEED_A_SHAPE or twin_tables.is_right_or_refused(form, tmp_path / "table.txt")


def test_a_name_or_a_shape_shows_that_the_first_numbers_are_a_row(file):
    assert column_x(file("t,x\n0,1\n0.5,0.25\n")).tolist() == [1, 0.25]
    assert read_x(file("2020\n1.5\n")).tolist() == [2020, 1.5]
    assert read_x(file("x \n8,0 \n10,25 \n")).tolist() == [8, 10.25]


@pytest.mark.parametrize("read, text", [
    (ls.read_array, "x y z\n1.5 10.5 \n2.5 20.5 \n"),
    (ls.read_array, "case x\nrun 1 1.5\nrun 2 2.5\n"),
    (ls.read_array, "Station Nord (means)\n0\n7\n4\n"),
    (lambda path: ls.read_array(path, shape=(2, 2)), "Raw data\n     x  y\n0  1.5   \n1  2.5   \n"),
    (read_x, "x,gap\n5,1.5,,\n7,2.5,,\n"),
    (column_x, "# Results, May\n# x y\n1.5, 2\n3.5, 4\n"),
    (read_x, "1.5,10.5,run 1\n2.5,20.5,run 2\n"),
    (read_x, "x      y      note\n       10.5   run 1\n       20.5   run 2\n"),
    (read_x, "   x [deg C]   name\n0         10  run 1\n1         20  run 2\n"),
    (read_x, "zoom,h\nx,m\n2,1.5\n4,2.5\n"),
    (read_x, "x,y\n1,5 2\n3,5 4\n"),
    (read_x, "x\n1 000\n2 000\n"),
    (column_x, "x\n1 113,5\n2 250,5\n"),
    (column_x, "x y\n1 113 5\n2 250 7\n"),
    (ls.read_array, "sea depth\n1 000\n5 250\n"),
    (ls.read_array, "1 000 000\n2 500 000\n"),
    (ls.read_columns, "NA,NA\n1,2\n"),
    (ls.read_columns, "7,NA\n1,2\n"),
    (column_x, "         x  y\n  0.5  1.5\n  1.0  2.5\n"),
])
def test_no_cell_is_lost_or_gained(file, read, text):
    with pytest.raises(ls.Invalid):
        read(file(text))


@pytest.mark.parametrize("options, cause", [
    ({"header": 0}, "header must be true, false"), ({"skip": -1}, "skip must be"), ({"index": "x"}, "index must be"),
    ({"delimiter": "."}, "delimiter must be"), ({"decimal": ";"}, "decimal must be"), ({"skip": 9}, "no line"),
    ({"index": 2}, "leaves none"), ({"header": 9}, "below its header"), ({"decimal": ","}, "doesn't fit decimal"),
    ({"header": True}, "line 1 doesn't name each column"),
])
def test_an_option_that_does_not_fit_is_refused(file, options, cause):
    with pytest.raises(ls.Invalid, match=cause):
        ls.read_array(file("x wind speed\n1.5 2\n3 4\n"), **options)


def test_an_input_may_have_an_options_name(file):
    path = file("0\n7\n")
    inputs = ls.read_inputs(index=path, decimal=str(path), header=True)
    assert {name: value.tolist() for name, value in inputs.items()} == {"index": 7, "decimal": 7}


@pytest.mark.parametrize("top", ["", "# a long note\n" * 30_000], ids=["plain", "notes"])
@pytest.mark.parametrize("row", ["1,5;2\n", "1.5 2\n", '"a\nb",1.5,2\n'])
def test_a_large_file_is_held_to_the_rules_to_its_end(file, top, row):
    assert ls.read_array(file(top + row * 99_999), header=False).tolist() == [[1.5, 2]] * 99_999
    with pytest.raises(ls.Invalid, match="has 1 cells"):
        ls.read_array(file(top + row * 99_999 + "7\n" + row), header=False)


@pytest.mark.parametrize("is_ordinary", [True, False])
def test_generated_tables_give_the_truth_or_a_refusal(tmp_path, is_ordinary):
    counts = collections.Counter()
    for seed in range(1000):
        table = generated_tables.generate(seed, is_ordinary)
        for way, outcome in generated_tables.outcomes(table, tmp_path / "table.txt").items():
            assert outcome != "wrong", (seed, way, table.contents)
            counts[outcome.split(":")[0]] += 1
    assert counts["right"] > (0.95 if is_ordinary else 0.4) * counts.total(), counts
    assert not is_ordinary or counts["refused"] < 0.02 * counts.total(), counts
