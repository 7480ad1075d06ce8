# What limits transfers

## The problem

The aim is 80% of the link's measured rate. [getting-there.md](getting-there.md) left uploads at a quarter of it, and an array that 8 workers share at a fifth.
All figures are from virtual machines with TLS: three coordinators that are also the storage nodes, a client of 4 cores and one machine of 8. Their tunnels use their own cores.

## The limits

| Transfer | Limit | How I know |
| --- | --- | --- |
| Storing | Half the link, since the worker sends both copies | While it stored 768 MiB, its interface sent 450 to 640 MB/s. |
| Loading | The link | While it loaded 768 MiB, its interface received 360 to 430 MB/s. At 256 MiB, much of the time is the start. |
| Uploading | The coordinators' cores | With 2 each, all were 90 to 100% busy. Each byte crosses their tunnels three times, is hashed three times, and passes five times through AES. That and the sockets take about 16 ns, which allows 370 MB/s. |
| Fetching | The client's cores | They were 60 to 85% busy, and larger coordinators gained little. |
| An array on each of 8 workers | New pages | Clearing them was over half of the profile. A machine got about 0.9 GB/s of them, and 8 copies need 8 times the link. |

Disks were no limit. Synced files of 4 MiB cost 3.5 to 4.2 ns a byte through the cache, 1.3 to 1.6 if they were then dropped from it, and 0.2 to 0.3 with `O_DIRECT`.

## The steps

MB/s for 256 MiB on coordinators of 2 cores, one try each, on clusters that had just started. Tries differ by up to 20%, so only the large steps are certain. Each row adds to the last.

| Step | Upload | Load | Shared | Store | Fetch |
| --- | --- | --- | --- | --- | --- |
| One client; a put copies its payload twice, not four times | 139 | 177 | 85 | 158 | 265 |
| The allocator keeps what is freed | 149 | 180 | 101 | 224 | 262 |
| `O_DIRECT` for copies that weren't cached | 157 | 166 | 110 | 217 | 322 |
| The first home's copy isn't cached either | 180 | 214 | 119 | 208 | 302 |
| TLS reads ahead, and prefers AES-128 | 191 | 262 | 118 | 243 | 349 |
| *Other machines:* all that, with spare buffers in place of the allocator's settings | 162 | 223 | 124 | 228 | 370 |
| The depot is written through a mapping (two tries) | 182, 176 | 278, 255 | 131, 151 | 258, 234 | 301, 244 |
| Workers map what they take from the depot | 159 | 245 | 358 | 269 | 304 |
| Huge pages for inputs: dropped | 166 | 253 | 291 | 283 | 278 |

- **Spare buffers** (`net/spare_buffers.h`) are bounded and expire. The allocator's settings would keep the top of each arena for good.
- **Bypassing the cache** has a price that these machines don't show: a load now reads the disk, which matters where that is slower than the link.
- **`pwrite` to shared memory holds the file's lock** while it finds pages, so a machine's loads took turns. The profile showed them spinning on it.
- **Only pages that come from a sibling are mapped.** Mapping every input would save one more copy, but shared memory gets no huge pages where private memory does.

## Together

`bench.transfers` with 256 MiB, by turns with `e59f1a1`. Plain TCP is on three and on twelve streams.

| MB/s | 2 cores: before | After | 4 cores: before | After |
| --- | --- | --- | --- | --- |
| Plain TCP to the coordinators | | 496 to 565 | | 451 to 624 |
| Plain TCP from them | | 209 to 245 | | 475 to 553 |
| Upload | 104, 108, 112 | 155, 157, 168 | 154, 149, 143 | 235, 219, 204 |
| Download an upload | 218, 257, 202 | 275, 222, 245 | 227, 247, 230 | 259, 312, 195 |
| Load | 165, 159, 156 | 161, 166, 177 | 347, 316, 284 | 358, 331, 293 |
| Load on each of 8 workers | 137, 139, 135 | 240, 226, 216 | 152, 188, 141 | 357, 329, 337 |
| Store | 176, 146, 191 | 263, 270, 254 | 174, 245, 191 | 339, 262, 300 |
| Fetch a result | 228, 242, 244 | **207, 204, 219** | 295, 303, 271 | 276, 350, 236 |

The smaller coordinators were sending at half their usual rate at the time. I don't know why fetching lost 13% there.

## Wrong guesses, and what is left

- I expected twice the cores to double uploads, and they gained 40%. That wasn't profiled. One connection and one network thread for each node are the likely causes, since one stream makes 200 MB/s.
- My first profile showed the coordinators half idle, because it began before the upload did.
- A chain of nodes would let a worker send one copy, but storing would then load the coordinators as an upload does, and be slower here. It wasn't built.
- A coordinator reaches its own node through TLS on loopback, which I put at a sixth of an upload's cost. Shared memory would save most of that.
