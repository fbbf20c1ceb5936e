# Seven small faults of the UI

**Found by** a model's independent test, and the last by the test of these fixes.

| Symptom | Cause | Fix |
|---|---|---|
| At 390 px, the value 11,018,399,744 read "11,018,39" | Labels took 70% of the width, and the table scrolled | The labels of a result wrap |
| Ticks at 100.25 and 100.75 read 100.3 and 100.8 | Digits were added only until the texts differed | They are added until no tick changes visibly |
| A range of 15m with a step of 1h graphed the coming hour | The last step was rounded up | It is rounded down from the end of the open pane. Rounding down from the clock hid the band of the watermark for part of each pane, which failed an existing test in CI |
| After a zoom, Run removed "Reset zoom" and kept the zoomed end | Run dropped the history's state | It keeps that unless the end was edited |
| A mistyped tenant got "Every producer … has reached the watermark" | An empty list had one text | A tenant without producers has its own |
| The link of `x[1m]` on Query costs opened a range query, which fails | The log has only the text | A link without a range opens such a query as an instant one |
| A tenant name outside Latin-1 gave "This node does not answer" in bbeab1f, and an empty page in 4df59eb | `Headers` rejects it, and the editor built its own while its module loaded | The name is checked first, and the editor builds them when it is shown |

A first test looked for a tick of 100.25 among the texts drawn on the canvas. The plot chose other ticks, so the test calls the formatter.

**Tests:** `TestGraphShowsTheRequestedTimesAndWholeNumbers` and `TestLinksAndTenantNamesGiveTheRightMessage` in test/ui. **Cost:** None.
