# A resent text line without a timestamp counts twice (open)

**Found by** reading the code (KB41), and again by a model's independent check of a record.

**Symptom.** After a 503 or a lost reply, the resend is saved as a second sample.

**Cause.** Such a line gets the time of its request, and a sample is identified by its series and timestamp.

**Fix.** None is possible without a change in the client. A resend and a new measurement of an equal value are the same bytes at the same time, so any rule that counts the first once loses the second. Refusing such lines, or only the second, would break every sender that omits timestamps; and since the reply can be lost after the commit, no status can tell the sender that it need not resend. A sender that retries must state timestamps.

**Test.** `TestResentTextWithoutATimestampCountsTwice`, an expected failure.

**Cost.** None.
