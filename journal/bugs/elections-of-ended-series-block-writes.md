# Elections of ended series blocked all writes

- **Found by:** a model's independent test, storage/03.
- **Showed as:** a sender with a replica label wrote 1.6 million short-lived series within a lateness window to a 256 MiB node. Every write then got `memory-in-use` for about 10 minutes.
- **Cause:** the election of an ended series, 104 bytes, stayed for `--max-lateness`. No limit counted it.
- **Fix:** whenever a partition's elections exceed 2,048 and have grown by half, each ended or idle one is reduced to a bit, which says whether it had one sender, and which. The next sample rebuilds it from the store, so a lagging standby is still deduplicated and a sole sender loses nothing. Merely expiring them earlier would save that standby's scrapes twice.
- **Failed attempt:** judging idleness by timestamps evicted a late backlog again and again, and the rebuilt election waited for a sender that it did not know, so both replicas lost samples (a model's independent tests, streams/13 and streams/14). A series is now idle after 2 to 3 minutes with no write, and the first sender to return is elected.
- **Tests:** `TestElectionOfALateBacklogIsNotEvicted`, `TestEvictedPairLosesNoScrapeOfItsBacklog`, `TestElectionsOfShortLivedSeriesAreBounded`, `TestEvictedElectionIsRestored`.
- **Cost:** about a byte for each such series, and a scan of two hours of its timestamps if it returns. A rebuilt pair learns its interval again. Speed is not measured.
