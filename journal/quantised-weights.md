# Products with 8-bit weights

**Problem.** Decoding with `int8` weights made 0.63 of the rate of PyTorch's dynamic quantisation at batch 1, and 0.44 at batch 16. A product of integers, or `x @ (q * scale).T`, stored the weights four times as wide.

At batch 1 a step reads each weight once, so the limit is memory: 14 to 20 GB/s for a core here. At batch 16 it is arithmetic, and a product of floats can't match one of bytes, which does four times as much in an instruction.

| Form | Now |
| --- | --- |
| Both factors cast from `int8` to `int32` | `simd/byte_products.h`, with VNNI where there is that, and otherwise pairs of 16 bits. Sums wrap, so any order keeps the bits. |
| `x @ (q * scale).T` | The scale is a third operand of `lean_matmul`. Each weight is multiplied and rounded as before, in registers or in its panel. |
| `x @ q.T` in floats | Four weights are turned as one word, so a square takes a quarter of the shuffles. |

- **Nothing is packed.** Both factors lie along the inner axis, so a tile of 4 x 4 dot products needs no copy, and its 16 vectors fold into one. Packing words for the tiles of floats would save that fold, but costs a pass over the weights. It wasn't built.
- **The instruction that saturates** (`pmaddubsw`) would be twice as quick as pairs of 16 bits, but isn't exact.
- **Scaling after the sum** would make the second form as quick as the third, and changes bits.

One core of a busy EPYC, with 2,048 weights in a row and the weights in memory, best of 30:

| Rows | 4 | 16 | 64 | 512 |
| --- | --- | --- | --- | --- |
| Billions of products a second | 78 | 113 | 169 | 180 |

Seconds of a beam search with a Llama of 3 layers, in three turns on three cores of an overloaded machine. The figures before also had the earlier choice of teams.

| | Batch 1 | Batch 16 |
| --- | --- | --- |
| PyTorch, whose products are of bytes | 0.34, 0.18, 0.22 | 1.02, 0.99, 0.91 |
| Bytes | 0.24, 0.19, 0.16; once 0.90 before | 0.97, 0.76, 0.94 |
| Floats, before | 0.59, 0.42, 0.31 | 3.3, 3.0, 2.8 |
| Floats | 0.49, 0.23, 0.26 | 2.5, 2.2, 2.7 |
| Scaled, once | 0.33; 0.57 before | |

**The targets of 2 and 1.2 times PyTorch's rate are missed:** by medians, bytes make 1.2 and 1.05.

## Next

- Scales for groups of columns, and weights of 4 bits, are still stored wide.
- At batch 1 both sides wait for memory, so twice PyTorch's rate would need fewer bytes.
