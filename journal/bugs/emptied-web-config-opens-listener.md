# An emptied web configuration opened the listener

**Found by** a model's independent test, connectors/08.

**Symptom.** Anonymous reads and writes succeeded on an address outside loopback.

**Cause.** Credentials were required only at the start, but the file is read for each request.

**Fix.** Each request repeats the check, and gets 503 `credentials-not-configured`. The toolkit reads the file separately, so a request can still pass in the instant in which it is rewritten in place.

**Test.** `TestEmptiedWebConfigClosesAnExposedListener`.

**Cost.** A second read of the file for each request, where it has the only credentials; not measured.
