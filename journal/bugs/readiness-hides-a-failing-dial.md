# A node that cannot dial did not always say so

- **Found by:** a model, in repeated runs of the tests on busy cores.
- **Showed as:** `TestNodeThatCannotDialIsNotReady` failed in 4 of 13 runs of its package under `-race`. The node was rightly not ready, but its reason stayed "the coordinator does not count this node as reachable yet".
- **Cause:** the coordinator counts a restarted node as alive until it has measured its links. `Ready` named the failing dial only if the node had joined its groups within that time.
- **Fix:** a failing dial takes precedence over the reasons of `checkJoined`. Only the text changes: the node is not ready in either case.
- **Rejected:** naming it before the replicas' reasons. The dial also fails if the peer is down, and would hide the advice to run `panedb node remove --force`.
- **Test:** that test, which now also checks a node that has not joined when the coordinator stops counting it.
- **Cost:** None.
