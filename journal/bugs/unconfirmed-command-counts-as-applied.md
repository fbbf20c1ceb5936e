# A command without samples counted as applied while its outcome was unknown

**Found by** a model's independent tests, voters/02 and voters/03, and the record checker of those tests. The flaw is also in f86673b.

**Symptom.** `delete_series` returned 204 during a disk stall or a change of leader, and some partitions never applied it. An OTLP stream was granted the series of another, and the node cached that for 6 hours.

**Cause.** `processReply` kept a share with `replyInFlight` pending only if it had rows. Deletions, fences, registrations and metadata have none.

**Fix.** Such a share is always pending, so it is sent again or the request gets 503. A node of f86673b that receives the request still has the flaw.

**Test.** `TestUnconfirmedCommandsWithoutSamplesAreNotAcknowledged`, `TestDeletionLeavesAnUnresponsiveLeader`.

**Cost.** These commands now wait for a new leader, as samples do.
