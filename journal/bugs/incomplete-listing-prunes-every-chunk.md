# One incomplete listing made a pruning delete every chunk

- **Found by:** a model's independent test, with a mock of S3.
- **Showed as:** one listing of `backups/` got status 200 with only the XML declaration, which the API reference allows. `backup --keep 24` exited with 0, and no chunk of any backup remained.
- **Cause:** the SDK returns an empty page for a body without a root element, and `Prune` trusted any listing.
- **Fix:** a page without `IsTruncated`, or a truncated one without a new token, is a transient error. Independently of that, `Prune` deletes nothing unless it has read the backup just committed or a newer one of its cluster, and no chunk unless a second listing has no further manifest.
- **Test:** `TestIncompleteListingIsAnError` and `TestPruneDeletesNoChunkAfterAnIncompleteListing`.
- **Cost:** one more listing of the manifests.
