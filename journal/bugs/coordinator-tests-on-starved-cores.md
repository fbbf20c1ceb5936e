# Tests of the coordinator time out on starved cores

- **Found by:** a model, in repeated runs of the package with `GOMAXPROCS=32` on 8 cores that had 50 to 190 runnable threads.
- **Showed as:** under `-race`, 10 of 13 runs of the package failed. Without `-race`, 0 of 7 did.

| Test | Failures | Cause |
|---|---|---|
| `TestEpochIsReturnedWithTheDocumentsOfItsOpening`, `TestRestartedNodeReturnsNoEpochBeforeItHasTheDocuments` | 6 and 3 | `PutDocument` of 1 MiB exceeded `coordinatorTimeout`. Each test takes 10 s of CPU time under `-race`, and 1 s without |
| `TestNodeThatCannotDialIsNotReady` | 4 | [A bug of the product](readiness-hides-a-failing-dial.md) |
| `TestClusterGrowsFromOneNodeAndShrinks` | 1 | Not traced. The replicas stayed unbalanced for the test's 40 s, as they do for 60 s after a missed heartbeat |
| `TestDrainFinishesWhileAnotherNodeIsDown` and four others | 1 each | Not traced. They timed out in the three runs during which the disk stalled too, three of them at the founding |

- **Fix:** the two tests with large documents no longer run beside other clusters. Alone on the same cores, they passed each time. Their limits and assertions are unchanged.
- **Rejected:** a smaller document or a longer timeout, which would change the tests.
- **Cost:** the package takes about 10 s longer, and 20 s under `-race`.
