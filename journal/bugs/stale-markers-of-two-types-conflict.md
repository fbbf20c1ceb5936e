# The import of a Prometheus conflicted with the stale markers that it had forwarded

- **Found by:** a model's independent test. Release 518354f has it.
- **How it showed:** Prometheus 3 forwarded native histograms, and a target was down for some scrapes. The import of its data directory exited with 1 and `sample-conflict`. No sample was lost.
- **Cause:** Prometheus forwards the stale marker of a histogram as a float, and stores it as a histogram. The store compared their bytes.
- **Fix:** A stale marker that meets a stored one is a duplicate, in an import or a write.
- **Rejected:** Changing the store's comparison. The trackers of pairs and producers read its outcome, so replicas of two releases could differ. The outcome is changed after those, and only the reply sees it.
- **Test:** `TestStaleMarkersOfBothTypesAreDuplicates`.
- **Cost:** One more lookup for each stale marker that conflicts.
