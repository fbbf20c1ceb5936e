# A typing error put a tenant's token in the log

- **Found by:** a model's independent test.
- **Showed as:** `read_tokens: TOKEN`, `{write_tokens:TOKEN}` and `write_token_file: TOKEN` each logged the token, and returned it from the reload.
- **Cause:** The errors of the YAML decoder quote values, keys, tags and anchors, and those of a file quote its path.
- **Fix:** `redactYAMLError` keeps the line and the expected type, and names a key only if it has the form of a setting. An error of a token file names its key and tenant, not its path.
- **Test:** `TestErrorHasNoToken` in internal/tenant/runtimeconfig, with 20 typing errors.
- **Cost:** None.
