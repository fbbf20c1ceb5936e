# An emptied web configuration opened the listener

**Found by** a model's independent test, connectors/08.

**Symptom.** Anonymous reads and writes succeeded on an address outside loopback.

**Cause.** Credentials were required only at the start, but the file is read for each request.

**Fix.** Each request repeats the check, and gets 503 `credentials-not-configured`. The toolkit reads the file separately, and a review found that a request could pass in the instant in which it is rewritten in place. So a request is also refused if the file's size or modification time has changed between the two checks.

**Test.** `TestEmptiedWebConfigClosesAnExposedListener`, `TestRequestDuringARewriteOfTheWebConfigIsRefused`.

**Cost.** A second read of the file for each request, where it has the only credentials; not measured.
