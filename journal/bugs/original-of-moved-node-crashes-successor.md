# The original of a moved node crashed its successor

**Found by** a model's independent test, replication/04.

**Symptom.** A node's directory was copied and ran at another address. When the original started too, the successor panicked with `tocommit is out of range`.

**Cause.** The original's saved catalog names its own address, so it probed nobody, and acknowledged entries under the shared ID before its registration was refused.

**Fix.** Before it opens its replicas, a node asks its seeds and the metadata voters for the current catalog, and exits if its identity runs at the address registered there.

**Test.** `TestOriginalOfAMovedNodeIsRefused`.

**Cost.** One request to each contact at a start, which waits for their timeout if none answers and some hang. An original that reaches no contact then is refused only at its registration, as before.
