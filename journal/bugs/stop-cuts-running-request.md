# A stopping node closed running requests after 10 s

**Found by** a model's independent test, membership/20.

**Symptom.** A query that would have ended within the 45 s stop timeout got no reply.

**Cause.** The node waited 10 s for requests.

**Fix.** It waits 35 s, which leaves 10 s for the handover. `panedb cluster` allows its nodes 45 s.

**Test.** `TestStoppingNodeFinishesALongQuery`.

**Cost.** A stop takes as long as its slowest request, up to 35 s.
