# A cut between two zones interrupted writes for up to 25 s

**Found by** a model's independent test, known-core/28.

**Symptom.** Six of eleven cuts took over 10 s.

**Cause.** One random relay was tried at a time, and half of them were cut off too.

**Fix.** A third zone is preferred, and up to three relays are tried, 0.7 s apart. Trying all three at once failed: where new connections were slow, the checks caused more failed checks. For the same reason, connections that work survive a change of the path, and checks of the direct path back off to 4 s.

**Test.** `TestRelaysAreTriedConcurrently`.

**Cost.** A healed link is used again up to 3 s later.
