# A name with two query offsets changed a reader's points

- **Found by:** a developer's reading.
- **Showed:** Two groups with different offsets recorded one name, with the same rule labels. A reader's points changed if the name was stored before them.
- **Cause:** A stored sample does not say which rule recorded it, so all of them got the offset of the first.
- **Fix:** A rule whose matchers contradict the labels of a series has not recorded it. **Still open:** rules that neither labels nor matchers tell apart, such as those over two metrics. Giving all rules the greatest offset would be stable, but would hide current points from readers, unlike Prometheus; it was not tried.
- **Test:** `TestReaderOfANameWithTwoQueryOffsetsKeepsItsPointsWhenTheNameIsStored`; the open part is `TestReaderOfTwoIndistinguishableQueryOffsetsChangesWhenTheyAreStored`.
- **Cost:** None known.

**Closed.** Where labels do not tell, and the offsets give a reader's step different results, the stored step of each candidate is evaluated again. Keeping the name's boundary one offset behind its readers' was rejected: a name in a cycle cannot be behind itself, and a pending deletion needs both at its watermark. If the inputs of those steps have been deleted since, the first rule still counts as their recorder. The test above now has rules that no label tells apart, and a cycle.
