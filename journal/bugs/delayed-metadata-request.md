# A delayed metadata request undid a later one

**Found by** a model's independent test, known-rules/14, record/15 and known-core/17.

**Symptom.** After a cut link healed, an old reload, placement override or drain replaced an acknowledged later one.

**Cause.** Retried commands were idempotent, but do not commute.

**Fix.** A command carries the catalog version that its sender knew. It is refused at apply if its node or document has changed since, and it always changes that version. Only a live sender repeats a refused command. Registrations had the same flaw, and use the same check. The other requests to the coordinator only read. A delayed demotion affects only silent voters, and a delayed forced recovery does nothing once the group has a leader without the lost nodes. A request that returned an error can still take effect, until the next command for its target.

**Test.** `TestDelayedProposalsUndoNoLaterCommand`, `TestDelayedRegistrationUndoesNoLaterOne`.

**Cost.** A field of cluster version 2, and one more round trip after a concurrent change.
