# Release 0.4.0 on one machine, against its targets

## Science and decoding

Build `cad111d9`, on 8 cores. **Only these summaries survive, without their ranges** or the single runs.

| Our time over the peer's | Measured | Target | |
| --- | --- | --- | --- |
| `aquifer_newton` | 3.2: 23 s against 7.3 | 0.67 | **Missed** |
| `gaussian_process` | 0.9 | 1.5 | Met |
| Tall QR | 0.45 | 1.5 | Met |
| 96 eigenpairs by `lobpcg` | 0.74 | 1 | Met |
| `spectral_flow` | 1.05 | 1.3 | Met |
| `eigh` of 512 | 3.7 | 3 | **Missed** |
| `ignition` | 5.6 | 2 | **Missed** |
| The job from file to file | 1.3 | 1.3 | Just met |

`amg` took 9 iterations at 64³ and 11 at 128³. The target runs to 256³, which was refused for memory.

| PyTorch's time over ours, `float32` | GPT-2 | Llama | Target |
| --- | --- | --- | --- |
| Batch 1 | 2.5 | 3.0 | 2 |
| Batch 16 | 1.3 | **0.84** | 1.3 |

Memory was up to **2.4 times** PyTorch's, against a target of 1.3. A request spent **33 to 39 ms** outside executing, on a loaded machine, against 30.
