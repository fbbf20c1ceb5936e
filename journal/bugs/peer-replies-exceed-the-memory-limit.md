# Replies of peers were allocated before any reservation

- **Found by:** a run of ten fleets on 20 machines, in which the kernel killed two nodes; one had 10.7 GB of payloads. A model's independent test then reproduced it: 200 raw queries at one of four nodes of 256 MiB took it past 770 MiB.
- **Cause:** `frameReader.readFrame` allocated a reply when its header arrived, and `sendAssignment` decoded it. Only the merge reserved memory, so every reply that waited for its merge was in no account.
- **Fix:** a call can name a reservation, which grows when a large reply announces its size. If that fails, the call ends with `memory-in-use`, the peer is told to cancel, and the fragments are dropped. So are those of a call that nobody waits for. Each attempt of a fan-out has such a reservation, which grows again before the decoding, and ends when the fan-out takes the reply. Calls to an owner have one for their transfer.
- **What it avoids:** the reader's goroutine never waits, so it ignores the heap guard. Pane closes, rules, writes and Raft name no reservation, and are never refused. A fan-out does not retry that error on another replica.
- **Test:** `TestLargeReplyIsReservedBeforeItIsAllocated` in internal/rpc.
- **Cost:** an overloaded node refuses reads earlier.
