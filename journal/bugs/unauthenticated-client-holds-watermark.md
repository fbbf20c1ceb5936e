# A client without a token could hold the watermark

- **Found by:** a model's independent test, nodes/02. It came with the [report of the rate limit's 503s](refusals-not-reported.md), and was never released.
- **Showed as:** An old watermark, while a client without the write token kept exceeding `rate_limit`.
- **Cause:** The rate limit answers before any authentication, and each of its 503s counted as a fault.
- **Fix:** It counts only if a write with the same credentials has been authorized on that node (`node/writers.go`). That covers tokens and basic authentication, with no password check for refused requests.
- **Test:** `TestOnlyCredentialsOfAuthorizedWritesAreKnown`.
- **Cost:** One hash for each write. Rate-limit refusals protect no backlog until the node has taken one write with those credentials.

A later review found that cost to be a loss: after a restart, a backlog that only ever meets the rate limit can become too late. A refusal now also counts if the request has a valid write token, which needs no password check (`TestHasWriteTokenNeedsNoEarlierWrite` in internal/api). Without a write token, the node checks the password of at most one refused write a second, and a listener without users counts every refusal (`TestRefusedWriteWithAValidPasswordNeedsNoEarlierWrite`). That was found by reading, and not run on real nodes. A client that keeps sending a valid user with wrong passwords can take those checks, which leaves the earlier behavior.
