# Two tokens in a token file refused both

- **Found by:** a model's independent test.
- **Showed as:** The docs say to list both tokens during a rotation. With two lines in `write_token_file`, the check and the reload succeeded, and both tokens got 401, after which senders drop their samples.
- **Cause:** The whole file was one token, with a newline that no header can carry. The files of the cluster's tokens had the same flaw.
- **Fix:** Each line of a token file, or of an inline token, is a token. A control character, as in a UTF-16 file, is an error. So is a line that starts with `#` beside others, since a comment would become a token that is easy to guess.
- **Rejected or failed:** Refusing a file of several lines. It is what the docs tell an operator to write.
- **Test:** `TestEachLineOfATokenFileIsAToken` in internal/tenant/runtimeconfig; `TestSecretHasExactlyTheTokensOfItsFile` in internal/secretfile.
- **Cost:** A password of basic authentication can no longer span lines.
