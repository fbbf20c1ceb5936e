# A link that dropped only large packets was never relayed

**Found by** a model's independent test, known-core/21.

**Symptom.** Both ends acknowledged no write.

**Cause.** A path was judged by a handshake, whose packets are small.

**Fix.** A check also has 16 KiB echoed.

**Test.** `TestLinkThatDropsLargePacketsIsRelayed`.

**Cost.** 32 KiB per check of a path that has failed.
