# A timeout in the UI named no node

- **Found by:** a model's independent test, consumers.
- **Showed as:** While a node was paused, Alerts said only that this node or another did not answer.
- **Cause:** The page's timeout is 10 s, and the server waits 30 s for a peer before it names it.
- **Fix:** After a timeout, the page reads the cluster status, and names its own node and the unreachable ones.
- **Test:** `TestTimeoutNamesThePausedNode`, which pauses a node and injects the timeout, and `TestPagesDoNotShowFailedNodesAsHealthy`.
- **Cost:** If the page's own node is paused, the error can take 20 s. The page is marked out of date before that.
