# A reader of ALERTS waited for alerts that it does not select

- **Found by:** a model's independent test.
- **How it showed:** `count(ALERTS{alertname="High", zone="a"})` paged 3 minutes late, because a host of zone b lagged by that (A4).
- **Cause:** A reader whose rows share no label with the alerts used the markers of the whole rule, and no reader applied its matchers to the awaited alerts.
- **Fix:** Every reader asks the rule's node, and sends its selectors. The node omits the awaited alerts whose known labels contradict all of them. The rounds that verify a reader's notification do the same, with the selectors of all rules between the two.
- **Failed attempt:** Letting such a reader run all steps and hold its rows, as the others do. It would then also wait out the larger query offset of a prerequisite, so its steps still wait as a whole.
- **Test:** "a reader of the alerts of one zone waits only for the hosts of that zone" in `internal/rules/alerting/testdata/readers.txt`.
- **Cost:** That of [the same call](alerts-series-of-a-sender-is-not-awaited.md). Between nodes it needs cluster version 7.
