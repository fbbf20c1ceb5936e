# A stopping node saved a text line twice

**Found by** a model's independent test.

**Symptom.** A node that had had SIGTERM passed writes on, and one peer was killed. Of about 380 lines without timestamps, each sent once, 3 to 18 had two samples.

**Cause.** The request was offered to a second peer after any error, and each peer gives such a line its own time.

**Fix.** An import of text goes to a further peer only after `not-ready`, which precedes serving it. The transport's own errors do not say whether a call has run.

**Test.** `TestTextImportIsNotRepeatedAfterAnUnknownOutcome`.

**Cost.** If the first peer is down, a starting or stopping node fails the import instead of trying another, and the client has to resend it.
