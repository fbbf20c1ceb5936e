# A corrupt identity file stopped every start

**Found by** a model's independent test, known-core/18.

**Symptom.** One flipped bit needed an operator.

**Cause.** The file existed once, and no peer can tell a directory its ID.

**Fix.** It is stored twice, and each copy restores the other.

**Test.** `TestIdentityIsKeptAndChecked`.

**Cost.** One more file, `identity-copy`, which older releases ignore.
