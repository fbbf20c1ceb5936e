# A reload gave one epoch two answers

- **Found by:** a model's independent test, known-rules/13; it was known from reading.
- **Showed:** Around a reload that added a recorded name, one `X-Panedb-Epoch` had two answers, also on one node.
- **Cause:** A query took its node's newest rule set, whatever its epoch.
- **Fix:** A node returns an epoch only once it has the catalog that was announced with its opening. After a new rule set it answers only from an epoch that opened later, and it repeats a query during which the set changed. That needs no new message; nodes of f86673b do not take part.
- **Test:** `TestEachEpochHasOneRuleSet`, `TestEpochIsReturnedWithTheDocumentsOfItsOpening`.
- **Cost:** With recording rules, the first query after a reload or a start waits for one round. Queries wait for a catalog change that is too large for a directive, if it is not pulled by the next publication. Not measured.
