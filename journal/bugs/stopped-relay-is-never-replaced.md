# A stopped relay was never replaced

**Found by** a model's independent test, known-core/20.

**Symptom.** Writes failed for as long as the link stayed cut.

**Cause.** The periodic check of the direct path took every due check, and kept the relay. A refused dial never found one due.

**Fix.** A failed dial is remembered, and makes the next check look for a relay.

**Test.** `TestStoppedRelayIsReplaced`.

**Cost.** None.
