# A starting node forgot the first attempt of a deletion

- **Found by:** a model's independent test of [savepoints](../deletion-savepoints.md).
- **Showed as:** A deletion reached a node that was opening its replicas, and got 503. The other nodes acknowledged 20 samples. The repetition on the same node removed all 20.
- **Cause:** The listener replied before the code that keeps the time of a failed call and asks for savepoints.
- **Fix:** The call waits for the node's start, so its first reply comes from that code. After 20 s it gets 503 with the `end` for a safe repetition, as on a node that is cut off.
- **Rejected:** Passing it to a peer. Early in a start the node has no transport, and the peer may have another admin token. Closing the connection, as a stopping node does, would have hidden the same loss from the test.
- **Test:** `TestDeletionWaitsForTheStartOfItsNode`.
- **Cost:** Such a call holds its connection for up to 20 s, before its token is checked.
