# A name with two query offsets changed a reader's points (partly open)

- **Found by:** a developer's reading.
- **Showed:** Two groups with different offsets recorded one name, with the same rule labels. A reader's points changed if the name was stored before them.
- **Cause:** A stored sample does not say which rule recorded it, so all of them got the offset of the first.
- **Fix:** A rule whose matchers contradict the labels of a series has not recorded it. **Still open:** rules that neither labels nor matchers tell apart, such as those over two metrics. Giving all rules the greatest offset would be stable, but would hide current points from readers, unlike Prometheus; it was not tried.
- **Test:** `TestReaderOfANameWithTwoQueryOffsetsKeepsItsPointsWhenTheNameIsStored`; the open part is `TestReaderOfTwoIndistinguishableQueryOffsetsChangesWhenTheyAreStored`.
- **Cost:** None known.
