# A long window over a recorded name counted deleted points

- **Found by:** a model's independent test, which repeated `count_over_time(RECORDED[6h])` while it deleted an hour of that name between deletions of an unrelated metric.
- **Showed as:** about 5% of the answers after the 204 had the count from before the deletion, over 100 epochs later.
- **Cause:** `Validity.GetGeneration` returns 0 if the owner's tiles have passed a rewrite that the query's epoch does not show. `ReadCondensed` put that 0 in the key of its digests, so all queries that raced with any rewrite shared entries.
- **Fix:** `readHistory` replaces an unknown generation by that of a rewrite at the query's own epoch. Another epoch gets that number only if nothing was rewritten between the two.
- **Rejected:** no digests for such a query. A window of 30 days would then gather all its points whenever it met a deletion.
- **Other caches:** the only other user of `GetGeneration` is the reply of a summary read, whose receiver leaves `Validity.IsKnown` false for 0. The graph checks `IsKnown`, and the caches of the operators read their generation from the store, where it is always known.
- **Test:** `TestUnknownGenerationIsNoCacheKey`.
- **Cost:** a query that races with a rewrite computes its digests again, as the first query after that rewrite does. Not measured.
