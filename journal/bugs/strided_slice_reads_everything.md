# A slice with a step read its whole box

- **Found by** an independent tester (a model), with strided_slice_reads_everything.
- **Showed as** 763 MiB of the client's memory for 100 values.
- **Cause.** `LazyArray.__getitem__` fetched the box around the selection, and then thinned it.
- **Fix.** It fetches pieces of about 32 MiB, and skips gaps of 4 MiB or more. For a local file it cuts only between tiles, since slabs would unpack long chunks again and again. All pieces are of one version. Outputs and saved values share the code.
- **Test.** `tests/python/test_sparing_reads.py`.
- **Cost.** A call for each piece.
