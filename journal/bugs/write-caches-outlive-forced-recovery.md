# A running node did not save the metadata that a forced recovery had lost

- **Found by:** a model, reading the code for the causes of tools/03; reproduced on real nodes for metadata.
- **Showed as:** resent metadata was acknowledged but missing for up to 10 minutes. Delta markers were cached for 1 minute, and OTLP registrations for 6 hours.
- **Cause:** the caches of saved entries knew nothing of recoveries.
- **Fix:** an entry is valid only for the `topology.Map.RecoveryGeneration` of the request that saved it. Each node derives that from its catalog: the removed nodes plus the gaps in versions.
- **Test:** `TestResentMetadataIsSavedAfterAForcedRecovery`, `TestCachedEntriesAreSavedAgainAfterAForcedRecovery`, `TestRecoveryGenerationCountsRemovalsAndSkips`.
- **Cost:** after any removal of a node, the others save each entry once more, as after a restart. A node still skips lost entries until it has the new catalog, normally one round after the command.
