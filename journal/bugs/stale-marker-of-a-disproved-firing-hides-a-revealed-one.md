# The stale marker of a disproved firing hid a revealed one

- **Found by:** a model's independent test.
- **How it showed:** A late sample disproved a firing, and a second one revealed a firing at the step of the first one's end. `ALERTS` lacked it, and a reader never paged.
- **Cause:** The first correction left the stale marker of that end, which did no harm then. The second took the step for one without a sample, so its value was refused as a conflict.
- **Fix:** A step whose stale marker a recomputation makes needless counts as corrected, so any later value replaces the marker.
- **Test:** "a firing is revealed at the step at which a disproved one had ended" in `internal/rules/alerting/testdata/corrections.txt`.
