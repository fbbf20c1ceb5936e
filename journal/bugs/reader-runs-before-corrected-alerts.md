# A reader of `ALERTS` runs before they are corrected (open)

- **Found by:** a model's independent test on three nodes. One of 12 hosts was silent for 140 s and then sent its backlog. Both seeds had wrong notifications for that host:
  an alert with `unless ALERTS` started at a step that the other alert suppressed, and one that reads its own `ALERTS` ended three times while its condition held. Silences of 65 to 70 s gave none.
- **Cause:** After the timeout of 90 s, the steps of both rules are confirmed, and the reader no longer waits for any alert. The backlog revises both at one epoch, so the reader
  combines its new samples with the old `ALERTS`, and notifies the result. A rule that reads itself then gains one right step for each correction.
- **Idea:** A reply about written steps should name the epoch that the rule has read. A reader would hold a recomputed alert until its prerequisites have written that epoch's corrections.
- **Test:** two expected failures in `internal/rules/alerting/testdata/known.txt`.
