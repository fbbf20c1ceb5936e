# A crash-looping node kept the others from electing a leader

**Found by** a model's independent test, core/12.

**Symptom.** With one of three nodes killed within a second of each start, the others acknowledged no write for up to 74 s.

**Cause.** Each start raises the term. The others learned of it only when their next election failed on it, and every new term restarted their election timeout.

**Fix.** A replica without a leader adopts the announced term, and a new term alone no longer restarts the timeout. If the restarted node was the leader, the first other voter campaigns at once. Keeping the timeout alone still left gaps of over 5 s in the simulator, because elections ran in outdated terms.

**Test.** `TestCrashLoopDoesNotBlockElections`. **Cost.** A leader that restarts within the election timeout loses its leaderships until they are balanced again.
