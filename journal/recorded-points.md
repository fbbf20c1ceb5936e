# One definition of a recorded point

## The problem

A recorded point is computed while late samples can change it, and stored afterwards. Deletions, imports and restores
each had their own exception to that: copies of deleted samples in the metadata, frozen steps, a start time that
moved, points sent twice. About 40 files in [bugs](bugs) are their interactions, and eight known issues stayed open.
Three fixes were undone because they made sums wrong.

## The definition

Each name has a boundary. Through it, a point is an ordinary sample. After it, a point is its expression over the
query's epoch. Nothing else changes a point; the three operations are ordered with the boundaries instead.

## Deletion

The aim is Prometheus's result for a deletion at one watermark D: steps through D keep the deleted share, and later
steps lack it. For about 10 minutes, steps of both kinds are unstored, and they need different samples.

| Option | Outcome |
|---|---|
| Copy the deleted samples into the metadata, or else store the steps early | The old design, 1,091 lines. It covered about 300 series. Beyond them it lost late corrections, and it evaluated every reader inside the call, so the call could hang beside heavy rules |
| Refuse a deletion that a rule could read | Not built. `{job="test"}` could be read by almost any rule |
| Let rules read past tombstones | Not built. It is immediate and lossless, but every cache of a read would need a second key, and deleted points of a recorded name would still need a list that hides them from clients and not from readers |
| Remove the samples once the steps through D are stored | Chosen. There is one set of samples at any time. The price is that such a call takes a lateness window |

Details that the choice forced:

- **Later writes must stay.** Applying an ordinary deletion at the end would remove late samples that were acknowledged
  meanwhile. The tags of late samples cannot tell them apart, since they expire after 10 minutes. So the store has a
  tombstone that hides nothing yet, and only keeps later samples in other blocks.
- **Later steps must wait.** Otherwise a name is stored past D with the deleted share, and `r{instance="b"}` outlives
  the 204. All names wait, since finding the transitive readers gains nothing. A rule that can never be stored would
  then stop all others, so they go on 30 minutes after the deletion's steps could first be stored, [unless they can read it](bugs/held-deletion-stores-deleted-share.md). Counting those
  minutes in event time was wrong: after an outage or a restore, the watermark passes them at once.
- **A repeated call must not be a new deletion.** For a series that is still written, it would never get 204. The
  result is kept until a call takes it, or for 15 minutes.
- **The check of selectors alone makes too many calls wait.** Once the partitions have selected the samples, no new
  series can race with a search, so one search decides whether any rule reads or records them. It only shortens the
  wait, so it gives up after 5 s. It first evaluated every rule that could have such a point, and timed out beside 200
  heavy ones. It now asks the index whether any input of the rule has the label.
- **Metrics that no rule reads go at once.** With one start time for a whole deletion, a rule over `load[30d]` kept 30 days
  of every metric of `{instance="b"}` visible during the wait. The commit now adds a second deletion of the other metrics,
  which is due at once. An ordinary deletion in its place would remove later writes if another node repeated it.
- **A watermark that stands still holds the deletion.** Without senders, a current watermark follows the clock, and the
  call got 204 after 660 s. One that was 2 hours old stopped after 5 minutes, because its senders may continue. Storing
  those steps early would lose their corrections, so the reply names the call that moves the watermark.
- **Stale markers.** A step ends the series of the step before it, which is computed again, and after a deletion gives
  other series. The first step after a boundary therefore also ends the stored series. An earlier attempt at that ended
  the live series of other rules and of senders. Now only the last of the possible rules does it, if all have their next
  step at one time, and only if no client or import has a sample under the name at that step. In the remaining cases the
  series lasts for the lookback, as after a restart of Prometheus.

Seconds until the reply, beside 200 rules `topk(5, quantile_over_time(q, load[10m]))` over 20,000 series. One node with
two threads on a shared machine, three alternating runs:

| Deletion | 7a90b46 | Now |
|---|---|---|
| A metric that no rule names | 0.03, 0.03, 0.05 | 0.02, 0.03, 0.03 |
| A job that no rule reads | 12.7, 12.5, 14.7 | 0.36, 0.34, 0.41 |
| One input series | 22.8, 26.7, 28.7 | 0.30, 0.39, 0.46, as pending |

The old time grew with rules and series, which explains a call that seemed to hang; no endless wait was found. With one
light rule and current samples, a pending deletion got its 204 after 631 s (one run).

## Restore

A backup holds its recording rules, each name's boundary and the pending deletions, as JSON that does not depend on
the format of samples. An empty target adopts them, and treats its own rules as a reload at the backup's watermark.
The samples of each pending deletion are in files of their own: the target gets those first, and begins the deletion
before it has the others. Any other target omits those files, and so gets the deletion applied without losing samples of its own.

A restore that reaches unstored steps pauses their storing. A pause without an end would let an abandoned restore stop
the rules for good, so it is a lease of 10 minutes that each page renews.

A restore and an import used to send their newest samples as a producer's, to move the watermark. They now state its
target at their end. So no rule runs before the last sample has arrived, and a refused sample hides nothing.

## Import

The start of the rules moves only until a sender has written. That is decided once, when a run begins. Deciding it for
each page would stop the move halfway if a sender starts meanwhile, and the rules would run over the rest of the import.
Moving it up to the sender's first sample would still remove the points of the lookback before that sample.

## What the random histories found

`TestRecordedPointsFollowAStepwiseEvaluation` compares with Prometheus's engine, one step at a time. 700 seeds found:

- A deletion that found no point of its series got 204, and an earlier pending deletion then added some, under `topk`.
  It now waits behind that one.
- A series got no stale marker if the steps between a deletion and the boundary had failed, or if the name's first
  stored range ended before its first search for clients' samples.
- Stored steps were marked as failed if they failed when computed again, for the stale markers of a later step.
- A [reader of a later rule](bugs/reader-of-a-later-rule-sees-an-expired-point.md) sees a point for 1 ms too long, which has nothing to do with deletions.
- A deletion whose `start` was under 5 minutes old removed the newest points of a series and their inputs. Prometheus
  remembers the series and ends it at the next step. Here nothing did, so the last point before `start` lasted for the
  lookback (seed 515). Ending every series with a point in the lookback is wrong for one whose stale marker was deleted,
  and the two cases leave equal samples. So the deletion first writes a sample of `panedb_rule_point`, with a hash of the
  labels, for each such series. A list in the metadata would have no bound.
