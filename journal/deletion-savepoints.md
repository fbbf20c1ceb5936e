# A deletion selects the samples from before its call

## The problem

A deletion selected whatever a partition had when the command arrived. Five bugs followed from that, each of which
removed acknowledged samples: a partition that was down at the commit, a repetition after a 503, a command that a link
delivered late, a forced recovery, and a resend. A store does not know when a sample arrived. Only late samples have a tag, for
`--epoch-retention`, and a sender's backlog has the same timestamps as the samples that the deletion means.

## Options

| Option | Outcome |
|---|---|
| Bound the timestamps by the clock of the call | It was the repair after a forced recovery. It removes every backlog, and spares the samples of a fast clock. It remains only as the last resort |
| A leader refuses writes until it has the current list of deletions | Not built. It needs a lease from the coordinator, so writes would stop without one, and it knows nothing of a call that had no quorum |
| Abort unless every partition has selected before the first reply | Not built. No deletion would be possible while a partition is down, and a repetition would still be a new deletion |
| Tag every sample with its epoch | Not built. Tags are dropped at different times on each replica, and every scan would pay for them |
| A savepoint at each change of leader | Not built. Each freezes a head, in every partition at once, during ordinary failovers and balancing |
| A savepoint after a gap in the log's clock, and when a call fails | Chosen |

## The design

A savepoint is a pending tombstone over all series, which the store already knew how to keep apart from later samples.
Each log has a clock. Barriers advance it, and a leader that finds it over 3 s behind proposes a clock command before a write.
A step of over 10 s creates a savepoint. So the first write after an outage, a restart or a forced recovery follows one,
whether or not anybody there has heard of a deletion. The decision is in the state machine; a leader only supplies the time.

A call that is still running or has failed after 10 s asks every partition for a savepoint, and does not reply before all have
one or 15 s have passed. A partition that has missed both the deletion and that request was therefore away for longer than the gap.
A deletion has the time of its first attempt, and selects at the first savepoint that is at least 5 s later, which is the tolerated skew.

- **Every deletion is committed first.** A direct one used to go straight to the partitions and leave no record.
- **Beginning needs only the selectors.** It used to read the rules' boundaries from all partitions, so one that was down delayed
  the selection in the healthy ones. If the boundaries are unreadable at the commit, all samples count as pending.
- **One command begins all new deletions.** A partition ignores IDs below its last. With a command for each, one that returned
  between two of them would skip the first, and that call would get 204.
- **A failed call is remembered** by its node, and then in the document. The document also has the times of the last 128 replies
  with 204. Without them, a node that was cut off would take a later, equal call for the repetition, and delete too little.
- **Kept samples** are a set of timestamps and series in the tombstone. The alternative, `ReplacesSamples` for each resend, freezes
  the head for each request. Ranges would be smaller, but the rule's own points are later stored between a client's samples of one series.

A first version counted savepoints in `Extent.DeletionCount`, so an interrupted import or restore started again after any outage. The tests of real nodes showed that.

## What no system can order

A node that is cut off gets a call, while the others go on taking writes. They learn of it only later, and would have to know the
arrival time of every sample. That attempt has no effect, and its reply gives the `end` for a repetition. A partition detects the case
from its clock, and applies that bound itself. The same holds for a partition that takes writes while it is cut off from the coordinator.

That claim was too strong: only late samples need an arrival time. From cluster version 8 on, [each partition lists them](bugs/repeated-deletion-removes-late-samples.md).

## Costs

None of these was measured. A direct deletion takes three commits of the metadata and two more epochs. A call that misses a partition replies after 15 s instead of 8.
A savepoint adds one block to each partition, and keeps later deletions out of the earlier blocks for 20 minutes. A partition has at most 80, of which calls may ask for 64, one in 3 s;
beyond that, and for a call that is repeated over 20 minutes after the outage, the bound on timestamps applies. A deletion keeps resent samples of 16,384 distinct
timestamps in each partition, and further ones get 503 until it ends. A savepoint stops recording them at that size.

## Tests

`TestDeletionsRemoveExactlyWhatPrecededTheirFirstAttempt` mixes late, early and resent samples, a recording rule whose name a client writes too,
concurrent and repeated calls on two nodes, calls without a quorum, partitions that are down, and forced recoveries. 700 seeds pass.
It has since got two tenants, calls on a node that is cut off, and restores, after which the clients go on with the new cluster. Those showed [one bug](bugs/repetition-after-a-restore-is-a-new-deletion.md).
One of 1,500 seeds also had a savepoint in the millisecond of a call and before it, which the repair after a forced recovery took for its own; that now needs a later one.
Its restore calls the rules' part of one and copies the samples itself; `TestRestoredClusterFollowsItsSourceThroughRandomHistories` runs the real command.

`TestDeletionsOfANamedTenant` and `TestDeletionAndRetentionOfANamedTenant` run the other tests of deletion and retention again for a named tenant, in one process and on real nodes. They found no bug.
