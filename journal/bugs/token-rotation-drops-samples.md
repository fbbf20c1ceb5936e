# A change of the write token lost samples

- **Found by:** a review of the docs (KB51).
- **Showed as:** A write with the old token got 401 once a node had the new one, as did one with the new token for up to a second. Senders drop a batch after a 401.
- **Cause:** A node knew one token, which it cached for a second.
- **Fix:** A write with the replaced token is refused with 503 `write-token-replaced`, so its sender keeps the samples until it has the new one. It is never accepted, so a change still revokes at once. Any other token rereads the file before its 401. A sender that changes before the node, or outlasts the node's restart, still gets 401: the node cannot tell its token from a wrong one. A deleted or emptied file still keeps the last token, because refusing all writes during a replacement of the file would lose samples; write another token to revoke one.
- **Test:** `TestWriteWithTheReplacedTokenIsRetryable` in test/guards.
- **Cost:** One read of the file for each write with a wrong token.


## A second change, a restart, and an emptied file

- **Found by:** a model's independent tests.
- **Showed as:** After a second change of the file, or a restart, the senders' token got 401, and Prometheus lost 25 of 26 scrapes. An emptied or deleted file revoked nothing.
- **Cause:** The node kept one previous token, in memory. It kept the last token of an unusable file, since refusing writes was thought to lose samples.
- **Fix:** The hashes of the last 100 write tokens are kept in `write-token-hashes` in the data directory, and each gets 503. With that, a missing, empty or invalid file can accept nothing without a loss. An empty reading is not cached, so a rewrite in place refuses only the requests of that moment. A file can list both tokens, so a rotation needs no 503 at all.
- **Test:** `TestWriteWithTheReplacedTokenIsRetryable` in test/guards; `TestSecretHasExactlyTheTokensOfItsFile` in internal/secretfile, which replaces the test that the last token stays.
- **Cost:** One small file. A node with an empty data directory knows no earlier token, and a token that the node has never had still gets 401.
