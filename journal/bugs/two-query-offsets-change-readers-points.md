# A name with two query offsets changed a reader's points

- **Found by:** a developer's reading.
- **Showed:** Two groups with different offsets recorded one name, with the same rule labels. A reader's points changed if the name was stored before them.
- **Cause:** A stored sample does not say which rule recorded it, so all of them got the offset of the first.
- **Fix:** A rule whose matchers contradict the labels of a series has not recorded it. **Still open:** rules that neither labels nor matchers tell apart, such as those over two metrics. Giving all rules the greatest offset would be stable, but would hide current points from readers, unlike Prometheus; it was not tried.
- **Test:** `TestReaderOfANameWithTwoQueryOffsetsKeepsItsPointsWhenTheNameIsStored`; the open part is `TestReaderOfTwoIndistinguishableQueryOffsetsChangesWhenTheyAreStored`.
- **Cost:** None known.

**Closed.** Where labels do not tell, each stored point gets a sample of `panedb_rule_point` that names its offset. Evaluating the stored step of each candidate again was tried first. It failed once the inputs were deleted: a reader's point changed from 25 to 21 (`TestReaderOfANameWithTwoQueryOffsetsKeepsItsPointsWhenTheInputsAreDeleted`). Keeping the name's boundary one offset behind its readers' was rejected: a name in a cycle cannot be behind itself, and a pending deletion needs both at its watermark. The markers double the series of such a name. Points that a node of 7a90b46 stores have none, and count as the first rule's (`TestReaderOfTwoQueryOffsetsChangesIfAnEarlierReleaseStoresTheirPoints`, an expected failure). That release's code cannot be changed, and evaluating its steps again is the attempt that failed above. The test above now has rules that no label tells apart, and a cycle.
