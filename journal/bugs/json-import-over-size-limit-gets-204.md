# A JSON import over `--retention-size` gets 204

- **Found by:** a model's independent test. Release 60c1749 has it.
- **State:** Open, with no attempt.
- **Shows as:** `/api/v1/import` with the admin token gets 204, and 79% of its samples expire within seconds.
- **Cause:** Only the command [measures the size](import-over-size-limit-reports-success.md) at its end. A measurement takes up to 5 s, and the route cannot tell which of a client's requests is the last.
- **Test:** `TestJSONImportOverTheSizeLimitGets204` is the expected failure.
