# An admin import with damaged gzip got 503

**Found by** a model's independent test.

**Symptom.** A truncated gzip stream, or one with a wrong checksum, got 503 with `Retry-After` and no error ID at `/api/v1/import` with the admin token, and 400 without it.

**Cause.** Only an error in the gzip header was classified.

**Fix.** Every error of the decompression is `write-malformed`, and every error of the connection `write-unavailable`.

**Test.** `TestAdminImportRefusesDamagedGzip` in test/clients.

**Cost.** None.
