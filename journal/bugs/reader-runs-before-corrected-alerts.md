# A reader of `ALERTS` notified before they were corrected

- **Found by:** a model's independent test on three nodes. One of 12 hosts was silent for 140 s and then sent its backlog. Both seeds had wrong notifications for that host:
  an alert with `unless ALERTS` started at a step that the other alert suppressed, and one that reads its own `ALERTS` ended three times while its condition held. Silences of 65 to 70 s gave none.
- **Cause:** After the timeout of 90 s, the steps of both rules are confirmed, and the reader no longer waits for any alert. The backlog revises both at one epoch, so the reader
  combines its new samples with the old `ALERTS`, and notifies the result. A rule that reads itself then gains one right step for each correction.
- **Failed attempt:** `prepareRun` did not refresh a rule whose due step waits for a prerequisite. The `unless` scenario then sent only the right notifications. But the rule that reads itself
  still sent its false end, and did not start again through step 35. The scenario "a rule that reads its own ALERTS waits only for the alert of the same row" lacked its end at step 13.
  By reading, it also leaves a race: `updateSavedTimes` moves a reader to a later epoch than its prerequisite has read, and a backlog can arrive between the two.
- **Insufficient, by reading:** A reply about written steps names the epoch that the rule has read, and a reader holds a recomputed alert until then. The reader's next epoch can have
  more of the backlog. And a held alert writes no points, so a rule that reads itself never gets the corrections that it waits for.
- **Fix:** `Alert.Phases` was both what is written and what is notified. `Alert.Notified` now holds the second where they differ, in version 3 of the alert state.
  A reader writes its points at once, and notifies the difference once the alert has kept its phases through enough *rounds*. In a round, all rules that it
  depends on read an epoch at or after the change and write their points, and the reader then reads those. Resends use the notified firings.

| Choice | Rejected alternative |
|---|---|
| Every notification of a reader is verified, which takes two epochs on demand for each round | Only corrections: a first or resumed sample that arrives between the reads of the two rules gives a false start at a new step |
| The reader asks all rules below it, for one round per level | Each rule passes on the oldest epoch of its own inputs: in a cycle, that minimum never advances |
| Replies list the alerts that are still changing, by the labels that reach the reader | Rounds alone: a rule that reads itself gains one step a round, so its reader can be unchanged for many |
| A rule whose node does not answer counts once it has a marker for a later pane | A timeout, which would let a fault change the notifications |

- **Limits:** Before cluster version 5 nothing is deferred, since an old node would lose the notification. No notification is deferred beyond the lateness window.
- **Test:** `internal/rules/alerting/testdata/readers.txt`.

## Two events released a deferred notification early

Found by a model's independent test. Each gave a start that the rest of a backlog disproved.

- **The prerequisite's node was killed.** Without its reply the reader completed no round, but it replaced the list of incomplete alerts with an empty one. That released the alerts whose rounds were complete.
  The reader now keeps the list while any rule has no verified epoch. The test is `TestReadersOnOtherNodesPageOnlyForCorrectedAlerts/killed_prerequisite`.
- **A removed prerequisite did not answer.** It writes no later marker, so no reply was required of it, although it still corrects its steps. A kill of its node, or a move to another, released the
  reader's alerts. It now counts as verified without a reply only once its steps are settled. So a reader whose node cannot reach that rule's live node waits for up to the lateness window after the reload.
  The scenario is "a deferral outlasts the failure of the node of a removed prerequisite".
- **The reader was removed or got new labels.** Its final step released all deferrals, so that its ends precede the starts of its replacement. It now releases only the alerts that Alertmanager has as firing. The scenarios are in `readers.txt`.
- **The rule moved to a node that still had cluster version 4,** just after the cluster had reached 5. Found by a model's review. That node deferred nothing, and so released the saved deferrals. A saved deferral now counts as proof of
  version 5. The scenario is "a node that has yet to learn of cluster version 5 continues a saved deferral".
