# A timeout in the UI named no node

- **Found by:** a model's independent test, consumers.
- **Showed as:** While a node was paused, Alerts said only that this node or another did not answer, and the error of Producers named no node.
- **Cause:** The page's timeout is 10 s, and the server waits 30 s for a peer before it names it. The list of lagging producers returned a bare timeout.
- **Fix:** After a timeout, the page reads the cluster status, and names its own node and the unreachable ones. The list's error names the node that it called.
- **Test:** `TestTimeoutNamesThePausedNode`, which pauses a node and injects the timeout, `TestPagesDoNotShowFailedNodesAsHealthy` and `TestTimeoutOfLaggingProducersNamesTheLeader`.
- **Cost:** If the page's own node is paused, the error can take 20 s. The page is marked out of date before that.
