# A resent text line without a timestamp counts twice (a limit)

**Found by** reading the code, and again by a model's independent check of a record.

**Symptom.** After a 503 or a lost reply, the resend is saved as a second sample.

**Cause.** Such a line gets the time of its request, and a sample is identified by its series and timestamp.

**Proof that no server can do better.** In both histories a client sends `orders 1` through a proxy, the server saves it and replies 204, and the same bytes arrive again 10 s later.

| History | What happened behind the proxy | P1 demands |
|---|---|---|
| 1 | The reply was lost, and the client resent its measurement | One sample |
| 2 | The reply arrived, and the client measured 1 again | Two samples |

The server sends and receives the same bytes at the same times, so it fails one of the two. It serves history 2, since the other choice loses acknowledged samples of every constant gauge. A model that did not write this proof checked it.

**Rejected.** Refusing every such line satisfies P1, but breaks each sender that omits timestamps, which the format allows. Refusing only a repeated body refuses constant gauges. An idempotency key needs a change of the client, and a timestamp already is such a key.

**Test.** `TestEachTextLineWithoutATimestampIsANewSample`.
