# The main job after a profile at full size

**Problem.** Small runs had not predicted the full size. A profile at 15,000 hosts had put writes at half of the CPU.

**What the full size showed.** Writes were about a quarter. A tenth of all CPU was `label_replace` on one node, which no small profile had shown. **Wrong guess:** I took it for the storing of one recording rule's steps. It was 53 alerts that each looked up joined labels over the whole fleet.

**Result.** On Kubernetes with 60,000 hosts and seed 6473, 08eb00f takes 4.6 to 5.2 cores, and 3be9870 takes 5.7 and 6.3 in its two settled runs. [The table](../docs/performance.md#against-the-last-release) has each run. The gain against those two is about a fifth. The repeated p99 and the write p99 fell by more than half, and anonymous memory by a fifth. The changes were not timed one by one at this size.

**Limits of the method.** The warm-up was 120 s and the measured time 60 s, against 180 and 100 s [before](main-job-after-version-4.md), so the two tables do not compare. Sixty seconds hold only four panes, and few merges of blocks. Misses in the cold start are not shown to be fewer.

**What remains,** from a profile of 8f97ccb at 5.3 cores on a busy machine, of 316 CPU-seconds: operators in partitions 84, applying writes 31, receiving them and resolving their series 37, writing blocks 19, collection and allocation 33. No single function has over 4%. In the cold start, moving the cells of pods between nodes takes about a third of the CPU.
