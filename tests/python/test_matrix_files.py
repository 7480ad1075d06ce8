"""Matrices and edge lists as other programs save them are read, or refused with what to do."""

import gzip

import numpy as np
import pytest
import scipy.io
import scipy.sparse as sp

import loomsplit as ls

MATRIX = sp.csr_matrix([[4.0, -1, 0, 0], [0, 0, 0, 0], [1, 0, 6, 2.5]])
EDGES = [[1, 2, 0.5], [2, 3, 1.5], [3, 4, 2.5]]
PETSC_VECTOR, PETSC_MATRIX = 1211214, 1211216


def petsc(integers, numbers, width=4):
    return np.array(integers, f">i{width}").tobytes() + numbers.astype(numbers.dtype.newbyteorder(">")).tobytes()


def petsc_matrix(A, width=4):
    return petsc([PETSC_MATRIX, *A.shape, A.nnz, *np.diff(A.indptr), *A.indices], A.data, width)


def fed(path, like=MATRIX):
    graph = ls.trace(lambda A: A.toarray(), A=like)
    return ls.run_local(graph, ls.read_inputs(graph, A=path))


@pytest.mark.parametrize("width", [4, 8])
@pytest.mark.parametrize("dtype", ["float32", "float64", "complex128"])
def test_petscs_files(tmp_path, width, dtype):
    A, path = (MATRIX * (1 + 2j if dtype == "complex128" else 1)).astype(dtype), tmp_path / "A.dat"
    vector = petsc([PETSC_VECTOR, A.nnz], A.data, width)
    for contents in (petsc_matrix(A, width), gzip.compress(petsc_matrix(A, width) + vector),
                     petsc([PETSC_MATRIX, *A.shape, -1], A.toarray(), width)):
        path.write_bytes(contents)
        np.testing.assert_array_equal(fed(path, A), A.toarray(), strict=True)
    path.write_bytes(vector)
    np.testing.assert_array_equal(ls.read_array(path), A.data, strict=True)


@pytest.mark.parametrize("contents, cause", [
    (petsc_matrix(MATRIX)[:22], "ends early"),
    (petsc_matrix(MATRIX)[:-3], "37 bytes are not 5 float64"),
    (petsc([PETSC_MATRIX, 2**31 - 1, 2**31 - 1, -1], np.ones(1)), "bytes are not"),
    (petsc([PETSC_MATRIX, -1, 2, 1], np.ones(1)), "out of range"),
    (petsc([PETSC_MATRIX, 2, 2, 1, 2, -1, 0], np.ones(1)), "impossible length"),
    (petsc([PETSC_MATRIX, 1, 2, 2, 1, 0], np.ones(1)), "declares 2 entries"),
    (petsc([PETSC_MATRIX, 1, 2, 1, 1, 2], np.ones(1)), "from 0 to 1"),
    (petsc([PETSC_VECTOR, -1], np.ones(1)), "bytes are not"),
])
def test_a_damaged_petsc_file_is_refused(tmp_path, contents, cause):
    (path := tmp_path / "A.dat").write_bytes(contents)
    with pytest.raises(ls.Invalid, match=cause):
        ls.read_array(path)


@pytest.mark.parametrize("order", "<>")
@pytest.mark.parametrize("format", ["csr", "csc", "coo"])
def test_an_archive_that_names_its_format_in_unicode(tmp_path, format, order):
    A, names = MATRIX.asformat(format), ["row", "col"] if format == "coo" else ["indices", "indptr"]
    parts = {name: getattr(A, name) for name in ("data", "shape", *names)}
    np.savez(path := tmp_path / "A.npz", format=np.array(format, f"{order}U3"), **parts)
    assert np.array_equal(fed(path), MATRIX.toarray())


def test_another_archive_may_have_a_string_of_that_name(tmp_path):
    np.savez(path := tmp_path / "image.npz", format="png", data=np.ones(3), shape=[3])
    assert ls.read_inputs(ls.trace(lambda data: data + 1, data=np.zeros(3)), path)["data"].tolist() == [1, 1, 1]


@pytest.mark.parametrize("delimiter", [" ", "\t", ","])
@pytest.mark.parametrize("top", ["% asym posweighted\n% 3 4 4\n", "% sym\n% 3 4\n", "%\n%%\n%3 4 4\n", "%edges\n"])
def test_an_edge_list_with_percent_comments(tmp_path, top, delimiter):
    rows = [delimiter.join(map(str, edge)) + "\n" for edge in EDGES]
    (path := tmp_path / "edges.txt").write_text(top + rows[0] + "% 7 8\n" + "".join(rows[1:]) + "% end\n")
    assert ls.read_array(path, shape=(3, 3)).tolist() == ls.read_array(path).tolist() == EDGES


@pytest.mark.parametrize("header, names", [
    ("% change,price", ["% change", "price"]), ("%fat mass", ["%fat", "mass"]), ("% x y", ["x", "y"]),
    ("% change", ["% change"]), ("%fat", ["%fat"]),
])
def test_a_name_may_start_with_a_percent_sign(tmp_path, header, names):
    row = ("," if "," in header else " ").join(["1.5"] * len(names))
    (path := tmp_path / "table.txt").write_text(f"{header}\n{row}\n{row}\n")
    assert sorted(ls.read_columns(path)) == names


@pytest.mark.parametrize("name, write, advice", [
    ("A.rua", lambda path: scipy.io.hb_write(str(path), MATRIX[:, :3].tocsc()), "Harwell-Boeing.*scipy.io.hb_read"),
    ("A.mat", lambda path: scipy.io.savemat(path, {"A": MATRIX}), "MATLAB.*scipy.io.loadmat"),
    ("A.mat", lambda path: scipy.io.savemat(path, {"A": MATRIX}, format="4"), "MATLAB.*scipy.io.loadmat"),
    ("A.bin", lambda path: path.write_bytes(b"MATLAB 7.3 MAT-file\0"), "MATLAB 7.3.*-v7"),
    ("A.mtx", lambda path: path.write_text("%%MatrixMarket matrix coordinate pattern general\n2 2 1\n1 2 3\n"),
     "line 3: .*`pattern`.*write `real`"),
    ("A.txt", lambda path: path.write_text("% Title\n%%MatrixMarket matrix coordinate real general\n3 4 1\n1 2 3\n"),
     "line 2 .*%%MatrixMarket.*first"),
])
def test_a_file_that_is_not_read_is_named_with_what_to_do(tmp_path, name, write, advice):
    write(tmp_path / name)
    with pytest.raises(ls.Invalid, match=advice):
        fed(tmp_path / name)
