# What a mask picks

**Problem.** `GCNConv`, `GATConv`, `GATv2Conv` and `APPNP` begin with `edges[:, edges[0] != edges[1]]`. Its shape depends on the data, so all four were refused with their default options.

| Option | Why not, or why |
| --- | --- |
| Ask for `add_self_loops=False` and edges that are prepared outside | It changes the user's model. |
| Replace PyTorch Geometric's two functions | It serves one library, and one release of it. |
| Move the picked elements to the front of a padded tensor | Every operation would then be possible. But it costs a running sum and a scatter over all edges, and moves edges between machines. Not built. |
| **Leave them in place, and pass the mask along** | Chosen. The edges stay split as they came. It costs a `where` at each index and sum. |

`_from_torch/picks.py` rewrites the exported graph. Operations on single elements and on rows run on the dropped ones too. An index is made 0 there, and a sum gets -0, which changes no value.
Other scatters send them to a spare row. Anything that depends on an element's place among the picked ones is refused by name, as are two operands of different masks.

A wrong guess: that one mask is one node. `w[~loop]` and `edges[1][~loop]` compute it twice, so equal nodes are merged first.

## Results

With PyTorch Geometric 2.7, on 50 nodes and 300 edges, these differ from PyTorch by less than 1e-6: the four above, also with weights, heads and edge features, `GCN`, `GAT`, `SGConv`, `TAGConv`, `ARMAConv`, `AGNNConv`, `GCN2Conv` and `FeaStConv`.
`RGCNConv` fails in PyTorch's export. `cached=True` is refused, since a later call would ignore its edges.

**Next.** Large graphs weren't timed. Dropped edges all read and add to row 0, which may make it a hub if a mask drops most of them.
