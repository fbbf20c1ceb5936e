# An alert whose end was held completed the `for` of its reader

- **Found by:** a model's independent test, twice.
- **How it showed:** `sum(errors) > 10` fired for 30 s, and one other host was late or dead. A reader of its `ALERTS` with `for: 1m` paged. So did the reader of a dead host's own alert, whose rate had ended.
- **Cause:** A held end writes no stale marker, so the lookback repeated the alert's last sample. Readers waited only for the alerts that can start.
- **Fix:** The rule's node also tells a reader at which step the present rows end a held alert. The steps whose lookback can read that sample start no firing, unless it is [certain](one-lagging-host-pages-a-low-count.md) without the alerts of that instance. A held alert that goes on holds nothing, so the escalation of a dead host still pages.
- **Rejected:** Holding every pending reader of a held alert: each dead host would delay `count(ALERTS) > 3` by 10 minutes.
- **Tests:** "the last sample of an alert whose end is held completes no for of a reader" and the scenario after it, in `internal/rules/alerting/testdata/readers.txt`.
- **Cost:** Such a start is as late as that end. One more optional field in the reply, from cluster version 7.
- **A first version was too wide:** A model's independent review found that `sum(ALERTS) > n` had no bounds, and so waited with every dead host. It has them now, and a reader that has none waits only for the alerts of its own instance.
