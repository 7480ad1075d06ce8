# The simulator took its loops of rounds from the wrong compile

- **How it showed.** `simulate --arrays --seeds 1510` said that a loop of rounds "should not run", after a change of layouts gave that seed another plan. The run itself was right.
- **Cause.** The reference runs the graph as `expand` left it. A plan that doesn't fit is compiled up to four times, and the simulator counted on three: it didn't know of the try without pipelines. So it took the graph of the try before, which had no such loop.
- **Fix.** It takes the graph from the compile that gives the same plan again. No check, seed or limit changed.
- **Test.** That seed, in `simulate_arrays`.
