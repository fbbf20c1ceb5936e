# A restart of a move's source dropped its replica

**Found by** a model's independent test, membership/23.

**Symptom.** After a 2 s restart the partition had two copies, and the next restart was an outage.

**Cause.** A leaving voter was removed after 0.6 s of silence, whatever the state of its replacement.

**Fix.** Unless its node is removed, the source is treated as a desired member until its replacement votes: it is demoted while silent, and promoted again.

**Test.** `TestRestartedSourceVotesUntilItsReplacementDoes`, `TestSimulationWithKeptSources`.

**Cost.** A dead source blocks the restart of another replica for 5 s, like any voter, instead of 0.6 s.
