# Four panels that list every host were refused on a small node

- **Found by:** the README's test command on two cores. `TestPanelsThatListEveryHostFitASmallNode` got 503 `memory-in-use` once.
- **Cause:** Each text of 4 MB reserves 82 MB while it is parsed, and its plan is too large for the cache. A reservation must leave as much free as it takes. The fourth parse fitted beside the other three and the 84 MB of the requests only while the graph held under 175 MB. The graph held 130 to 180 MB in the runs that sampled it, so the test passed by chance.
- **Fix:** Large parses share a quarter of the budget, and wait for their turn for up to 3 s. After that they reserve as before.
- **Cost:** An overload by large texts gets its 503 up to 3 s later.
- **Test:** `TestConcurrentLargeParsesWaitInsteadOfFailing`.
