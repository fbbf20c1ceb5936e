# One family's descriptions evicted all other metadata

- **Showed as:** after 36,000 help texts of one metric, `/api/v1/metadata` had no other. Their resend got 204, and was not saved.
- **Cause:** the table evicted by age alone. Each node remembered for 10 minutes what it had saved, and never learned of an eviction. A request also saved only its first 4 MiB of metadata.
- **Fix:** from cluster version 3, a full table evicts from the family with the most bytes of older descriptions, while those total over 1 MiB. Each of 256 groups of families has a generation that an eviction changes, and that is part of a node's cache keys. A node reads the generations from its replica, or from the leader every 5 s while it receives metadata. A request is saved in as many commands as it needs.
- **Rejected on paper:** a limit per family lets 500 families do the same. Always evicting older descriptions first leaves every family one, for good, after a single flood of names. Shares by name prefix let random names evict the largest real exporter. One generation for the whole table makes a flood empty every node's cache at each request.
- **Remaining:** over 8 MiB of distinct families still evict the oldest, until their next resend. Remote write 1.0 does not say whose metadata it carries.
- **Tests:** `TestFloodOfDescriptionsEvictsOnlyItsOwn`, `TestEvictedMetadataIsSavedWhenResent`.
- **Cost:** one more hash for each entry of a request. Not measured.
