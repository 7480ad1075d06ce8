# A table is read only if all its readings agree

**Problem.** The reader of 0.3.0 guessed one delimiter and one layout, and then doubted the guess in 18 checks. Each search found another file that passed them all ([bugs/printed_table_shifts_its_columns.md](bugs/printed_table_shifts_its_columns.md)), and six known issues gave wrong numbers. With no options, a refusal could only say "save it again". So every new check was weighed against the sound files that it would shut out, and some wrong values were kept on purpose.

**Design.**
- `readings.cpp` lists what a grammar allows for one delimiter: which line names the columns, and whether the first column is an index. A reading that nothing in the file supports carries a doubt. It can contradict others, but is never taken alone.
- `table.cpp` takes what is asked for from each reading, by every delimiter, and compares the cells. So a file may be clear by name and unclear as a matrix.
- A refusal names `delimiter`, `decimal`, `header`, `index` or `skip`. That makes refusing cheap, which is the larger change.

| Former wrong value | Why it is gone |
| --- | --- |
| No cell for the index, and an empty last column | That and a spare delimiter are two readings |
| An empty column between spaces | One space and several spaces are two delimiters |
| Units, or a title, as the header | Every line that fits is a header, comments too. Names need exactly one. |
| A header with another delimiter | It is a reading in doubt |
| `1.5,10.5,run 1` | A reading whose labels hold another delimiter is not complete |
| pandas' header `0 1 2` | It needs `header` or a shape, with any delimiter |
| `1,5` on each line, read as a matrix (documented) | Both readings count |

## Old against new

`tests/python/generated_tables.py` writes tables with a known truth, and each is read in up to four ways. Half have twists, such as empty columns, units or spaces in cells. "Ordinary" is model-labelled and broad: it has printed tables, titles with no header, and R's unquoted float indexes. Counts of files leave out UTF-16, which the old reader refused.

| Set | Ordinary files | Refused in some way: old | New | Newly refused | Wrong reads, with the twisted: old | New |
| --- | --- | --- | --- | --- | --- | --- |
| Other writers, first contact | 2,619 | 602 | 536 | 158 | 234 | 15 |
| The same after fixes, fresh seed | 2,640 | 600 | 361 | 95 | 246 | 0 |
| The test's writers, fresh seed | 6,986 | 820 | 572 | 116 | 775 | 5 |

The other writers were gfortran, pandas' `Series`, named indexes and justified `to_string`, and imitations of Octave, a logger and typed text. In no run did a read that was right become wrong. One of the last five was then fixed (a title in a comment, above a header with another delimiter). Four are the first and third rows below. With a known shape, 175 of the 6,986 files are refused.

Six files of 200 MB were read three times by each, alternately, on two shared cores:

| File | Old, CPU s | New | Peak MiB, old and new |
| --- | --- | --- | --- |
| Ten columns, commas | 2.3 to 2.8 | 2.2 to 2.7 | 612, 613 |
| Semicolons, by name | 3.7 to 4.0 | 3.5 to 4.0 | 611, 612 |
| Spaces | 2.4 to 2.8 | 2.2 to 2.5 | 612, 613 |
| Pairs of integers | 5.8 to 6.2 | 5.7 to 6.0 | 1,600, 1,604 |
| Dates for an index | 3.5 to 3.8 | 3.4 to 3.6 | 772, 773 |
| One column | 4.0 to 4.3 | 3.7 to 4.3 | 1,372, 1,373 |

Only delimiters that can read the first 256 KiB cut the whole text. If two can, both cuts are held at once, which was not measured.

## What the format defines

Six forms were first listed as beyond any rule. Most do leave evidence in some of their files, and those are refused. The rest have the very bytes that one ordinary program writes, and the manual defines them. This is the state of 0.4.1; the next section narrows it.

| Text | Read as | May also be | Refused where |
| --- | --- | --- | --- |
| `Results` above `0`, `894` | A named column that starts at 0 | A title above pandas' header | Each later column is all whole or all fractions, as pandas writes, and one is fractions. A name or a shape settles it. |
| `400.5,450.5` above `1.5,2.5` | Two rows | A header of numbers | It has years above other numbers, or distinct whole numbers above nothing but fractions |
| `x t`, a blank line, then `0.25 726 570` | A title and three columns | A header, and an unnamed index of floats | The first column is whole, or every line has a blank one after it. No common writer puts one only there. |
| `x` above `7,5`, `2,25`, for a vector of floats | Decimal commas | An unnamed index, and integers | The index counts up, or no format writes those decimals, as with `48,10` and `6,7` |
| `1.5,2,` with no header | A spare delimiter | An empty column | Never |
| `662 688  72` with no header | Three columns | Four, of which one is empty | All rows have as many spaces, in gaps of two sizes that align nothing |

On 3,499 ordinary files of a fresh seed, these refusals cost none. Files that 0.3.0 read and that need an option fell from 53 to 22, and all that need one from 287 to 256 (415 in 0.3.0): left-aligned fields of one width are no printed index, and a trailing space hides no decimal comma.
Of the 22, 13 have two possible headers, and 3 are pairs such as `1,2`. Refusing every named column that starts at 0 was rejected, since that is any counter or list of edges.

An independent search found four forms near these that a rule can tell, and they are now refused: a gap above pandas' header `0`, a delimiter in the one name above it, an unnamed index in a file with a blank line after every line, and printed labels such as `trial 1`.

## Guesses that compete

`tests/python/twin_tables.py` began with eight texts, each of which two writers give for different numbers. 0.4.1 misread one writer of each. In four, the reading that it took rested on a guess: that a line without `#` is a title, that a last delimiter is spare, or that a comma marks decimals. Those are now refused wherever the other reading is complete.

| Text | Rival | Settled by | Still read, since the rival has no writer or no index |
| --- | --- | --- | --- |
| A title with one cell fewer than the rows, and no header | Names beside an unnamed index | `skip`, `index`, a shape | Padded rows; one cell of several words above a blank line; a line such as `Data:` or `>>>Begin<<<` |
| A title with still fewer, right above the rows | An index of several levels | The same | Padded rows; such a line; a blank line; fractions among the first columns, unless the first repeats from one row to the next |
| A delimiter at the end of every row, and no header | An empty last column | `delimiter`, a shape | Some row lacks it; it is a space; MATLAB's padded exponents and tabs |
| `x` above `7,5` and `2,25`, for a vector of floats | An unnamed index, and integers | `decimal`, or `delimiter` and `index` | No name; a cell such as `2,05`, `-0,5` or `21` |

The last column is a judgement, which [a second reader](#a-second-readers-verdict) checked.

On 5,000 ordinary and 5,000 twisted tables of fresh seeds, 0.4.1 gave the truth in 17,221 reads of the ordinary ones. Of those, 112 are now refused, each with an option that gives the truth: 48 for a last delimiter, 55 for decimal commas and 9 for titles. No read became wrong. Two stayed wrong, both of the first form below.
Nine small tables were saved again in 335 ways, as people and spreadsheets do, and read through Python and the command line. Seven of 777 reads became refusals, all with no header and no shape: four had a spare delimiter, and three an empty last column, which 0.4.1 dropped. One file of each kind had the same bytes.
A first draft also doubted padded rows and rows with a spare delimiter, which cost 22 more reads and mended none: no program pads and leaves out the index's name without aligning, which another rule sees.

### The four that no reader can mend

A reader is a function of the bytes and the options. Where two writers give the same bytes, it must misread one or refuse both. Refusing is right where the bytes are unusual. These four are what a default call writes for a table with no title, index, missing value or locale:

| Text | Plain writer | Other meaning | To refuse it is to refuse |
| --- | --- | --- | --- |
| `Results`, `0`, `894`, `7` | `to_csv(index=False)` of a named column | A title above pandas' header `0` | Every named column of integers that starts at 0, such as CSR's `indptr` |
| `400.5,450.5` above `1.5,2.5` | `savetxt(delimiter=",")` | A header of fractions | Every matrix of floats with no header |
| `3.5  6.5` | `savetxt(delimiter="  ")`, or any padded format | An empty cell between single spaces | Every table whose columns are two spaces apart |
| `1.5`, `2`, a blank line | `savetxt`, and an editor's last line | A last value that is missing | Every column with a blank line at its end |

The second is a strict proof: any table of numbers can be read with its first row as names. The other three could be refused at the price in the last column, and `numpy.loadtxt` reads each as we do (the first with `skiprows=1`). In each the other meaning has another shape, so a run, whose graph knows the shape, gets the truth or a refusal: `test_a_table_with_the_bytes_of_another_is_not_misread`. Only a read with no shape is exposed.

### A second reader's verdict

Someone who wrote none of this read 36,420 files with and without a shape, under 0.4.1 and the new reader. They came from pandas with eleven kinds of index, and from imitations of R, MATLAB, Excel and instruments.

| Form | Verdict |
| --- | --- |
| The four above | Agreed. Each has the bytes of a default call's table, and a shape rules out the other meaning. |
| An unnamed index with repeats, before integers | **Mended.** `concat` and `explode` make such an index, and no shape exposes it, so a run took wrong values. A named column of decimal commas now needs `decimal` unless some cell, in any row, is no pair of integers. |
| The same pairs below a name of several words and a blank line | **Mended,** for that reason. It was wrong even with a shape. |
| Several unnamed levels with fractions among them | Agreed. Any matrix of three or more columns under a title is one such frame, so to refuse it is to refuse every titled matrix with no header. A shape rules it out. |
| An unnamed index below a blank line, of several levels, or of fractions under a name of several words | Agreed. No program writes that blank line, and the bytes are the title that the manual of 0.4.1 asked for. A shape rules it out. |

The first rules also refused two ordinary kinds of file, which read again: all that MATLAB's `save -ascii -tabs` writes, and rows below an instrument's `>>>>>Begin Spectral Data<<<<<` or `Counts:`. Their rivals need a column with such a name, or a padded `float_format` of exponents before an empty last column. Those are read as 0.4.1 read them, and a shape rules them out.

Afterwards none of the 36,420 was misread with its shape. On 3,000 generated ordinary tables of fresh seeds, 60 of 10,245 right reads of 0.4.1 need an option, and none became wrong.
The new refusals took the test's share of ordinary reads that need no option to 94.9%, under its 95%. The bar stayed, and a needless refusal went: a title such as `Results, 2024` above a printed table.

## Choices, and wrong guesses

- **The code did not shrink.** I expected to delete 650 of 1,175 lines, and it has 1,282, of which 67 parse the options. The comparison is short; the length is in deciding which readings exist. A Python sketch of 65 lines did without most of that, by refusing every header above padded numbers, unquoted words between spaces, spare delimiters, and titles with neither header nor shape. Those are what `to_string`, Fortran and loggers write, and 0.3.0 read them. I estimate the rules for padded text at 130 lines. I did not build the reader without them.
- **`1,2` above `3,4` needs an option or a shape.** It is also how a German spreadsheet saves one column, and the old reader misread 18 such files among 4,000. Longer lists of pairs are usually read, since no format writes both `3,10` and `4,7`, but not if all second numbers have one length.
- **Rows that end in a delimiter, under a header that doesn't, always need `index`.** Asking only where the first column is whole or sorted would spare most such files, but misread a shuffled index of floats.
- **`header=0` and `header=1` are refused,** because pandas means a place by them. `header=True` skips no row of units, so that passing it by habit drops no damaged row.
- **A header doesn't always prove its delimiter.** At first it did, and `x,y` above `1,5 2` would have given `x` a 1.
- **A sure reading can hide a doubt.** A title with as many words as columns agreed by position with a doubtful printed header. Now an unpadded line above a padded one is a title.
- The new fuzz target at once found an abort that 0.3.0 has too: the command line died quoting a cell such as Latin-1's `20°`, in the copy of fmt that Debian's spdlog holds. After that fix, 140,000 inputs under ASan and UBSan found nothing.
