# Reading text files

**Problem.** Inputs come as CSV and Matrix Market, from spreadsheets, pandas, R and Fortran. The command line and Python
must read them alike, so there is one reader, in `src/arrays`, and Python reaches it through the binding.

## Libraries

zlib unpacks, libzip reads archives, libcsv cuts cells and undoes quotes, and `std::from_chars` converts numbers.

For Matrix Market, the only C or C++ reader that I found in Debian 12 was CHOLMOD's `cholmod_read_sparse` (SuiteSparse
5.12). I tried it (`alternatives/cholmod_reader.c`) and dropped it:

| File | CHOLMOD | Wanted |
| --- | --- | --- |
| A symmetric pattern with three entries | 3, -1, -1 | 1, 1, 1, as in SciPy |
| The value `2.5D3` | 2.5, with no error | 2500 |
| An index of 0 | Takes the file as counted from 0 | An error |
| 2 million entries, 66 MB, load about 70 on 32 cores | 0.84 s | Ours takes 0.49 s; SciPy 1.10, 2.1 s |

It also links BLAS, LAPACK and OpenMP. So the banner and the entries are parsed here, in about 150 lines.

## Guessing

A file is read in one way or refused. The graph's shape settled most doubts at first: whether `0,1,2` is a header, whether the first
column is an index, whether `3,5` is one number or two. It no longer drops numbers: see [bugs/table_is_trimmed_to_fit.md](bugs/table_is_trimmed_to_fit.md).

My first version misread two kinds of file with no warning, both when no shape was given:

- `1,2` above `3` and `4` became 1.2, 3, 4, since "no delimiter" made numbers of more lines than the comma did. The comma
  now wins, and the file is ragged.
- In a single column under a header, a damaged first value (`about 1.5`) passed as a second header. I found it by
  rewriting three samples in 104 ways. Two adjacent lines of words above one column now need a shape.

Reordered columns still give another array: names are ignored, because a graph's input has none to match.

For `float32`, "loses nothing" can't mean equality, or `0.1` would be refused. A number passes if printing the `float32` with
as many digits gives it back. That costs 0.72 s for 2 million numbers of nine digits, against 0.32 s for `float64`.
