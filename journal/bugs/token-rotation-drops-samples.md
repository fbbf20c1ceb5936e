# A change of the write token lost samples

- **Found by:** a review of the docs (KB51).
- **Showed as:** A write with the old token got 401 once a node had the new one, as did one with the new token for up to a second. Senders drop a batch after a 401.
- **Cause:** A node knew one token, which it cached for a second.
- **Fix:** A write with the replaced token is refused with 503 `write-token-replaced`, so its sender keeps the samples until it has the new one. It is never accepted, so a change still revokes at once. Any other token rereads the file before its 401. A sender that changes before the node, or outlasts the node's restart, still gets 401: the node cannot tell its token from a wrong one. A deleted or emptied file still keeps the last token, because refusing all writes during a replacement of the file would lose samples; write another token to revoke one.
- **Test:** `TestWriteWithTheReplacedTokenIsRetryable` in test/security.
- **Cost:** One read of the file for each write with a wrong token.
