# The backlog of a pair lost its stale markers

- **Found by:** a model's independent test, storage/01. No release has it.
- **Showed as:** one replica resumed with current samples, and the other then sent its backlog. The series stayed visible throughout a pause in that backlog.
- **Cause:** a marker counted as out of order only against its own sender's samples, and could not become pending before another sender's value.
- **Fix:** a marker that precedes saved values is saved at once if the series has no value within an interval plus 6 s after it.
- **Test:** `TestMarkerInABacklogIsSavedOnlyWhereTheSeriesPaused`.
- **Cost:** one lookup for each such marker. Not measured. For a replica that fills the pause later still, see [outage-lets-one-replica-end-series.md](outage-lets-one-replica-end-series.md).
