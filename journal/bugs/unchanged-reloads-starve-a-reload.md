# Reloads of unchanged files starved a reload of changed files

- **Found by:** a model's independent test, recoveries/04.
- **Showed:** While a client reloaded the coordinator in a loop, another node's reload took over 15 s, or got 503.
- **Cause:** A regression of the [fence document](earlier-rules-replace-a-later-reload.md). Each fence outdated the proposal, whose retry waited for the same epoch as the next fence.
- **Fix:** A proposal that only a fence has outdated is sent again at once, while its caller still waits.
- **Test:** `TestConcurrentFencesDoNotFailAReplacement`.
- **Cost:** Each concurrent fence can make the node send the rule set to the coordinator once more.
