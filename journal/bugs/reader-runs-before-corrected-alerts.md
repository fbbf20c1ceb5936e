# A reader of `ALERTS` runs before they are corrected (open)

- **Found by:** a model's independent test on three nodes. One of 12 hosts was silent for 140 s and then sent its backlog. Both seeds had wrong notifications for that host:
  an alert with `unless ALERTS` started at a step that the other alert suppressed, and one that reads its own `ALERTS` ended three times while its condition held. Silences of 65 to 70 s gave none.
- **Cause:** After the timeout of 90 s, the steps of both rules are confirmed, and the reader no longer waits for any alert. The backlog revises both at one epoch, so the reader
  combines its new samples with the old `ALERTS`, and notifies the result. A rule that reads itself then gains one right step for each correction.
- **Failed attempt:** `prepareRun` did not refresh a rule whose due step waits for a prerequisite. The `unless` scenario then sent only the right notifications. But the rule that reads itself
  still sent its false end, and did not start again through step 35. The scenario "a rule that reads its own ALERTS waits only for the alert of the same row" lacked its end at step 13.
  By reading, it also leaves a race: `updateSavedTimes` moves a reader to a later epoch than its prerequisite has read, and a backlog can arrive between the two.
- **Insufficient, by reading:** A reply about written steps names the epoch that the rule has read, and a reader holds a recomputed alert until then. The reader's next epoch can have
  more of the backlog. And a held alert writes no points, so a rule that reads itself never gets the corrections that it waits for.
- **Idea, not built:** `Alert.Phases` is both what is written and what is notified. Separate the two. A reader writes its corrections at once, and notifies the difference once its phases
  are unchanged by a read that follows its prerequisites' writes for the epoch of the last change. A rule that reads itself thus reaches a fixed point first.
  Resends must use the notified phases. Those must be saved, in a new version of the alert state, or a failover loses the deferred notification.
- **Test:** two expected failures in `internal/rules/alerting/testdata/known.txt`.
