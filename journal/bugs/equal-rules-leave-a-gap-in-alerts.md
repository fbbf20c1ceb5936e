# Two rules with an equal alert left gaps in ALERTS

- **Found by:** a model's independent test.
- **How it showed:** Of two rules with equal name and labels, one fired throughout with a late input, and the other flapped. `ALERTS` lacked half of the steps, and a rule that counted it resolved three times.
- **Cause:** Both write one series. The stale marker of one was saved first, and the other's value was then refused as a conflict, which the writer ignored. A correction of one rule also replaced the other's value.
- **Fix:** If a write is refused, or a rule of the same name has corrected that step, the writer reads what queries see, and writes a correction where a stale marker hides a value. The rule's marker follows that, so its readers wait for it. A correction keeps the value of each rule of that name that has the alert confirmed as active.
- **Rejected:** Omitting the stale marker while the other rule lags: if that one then turns out to have ended earlier, nobody writes it. Writing all such steps as corrections: each would delay readers by a pane, and queries of corrected steps are slow.
- **Tests:** the last two scenarios of `internal/rules/alerting/testdata/series.txt`.
- **Cost:** One more epoch and read for a write of such rules that has a refusal.
