# An import skipped a damaged block

**Found by** a model's independent test, keeping/12.

**Symptom.** A block without `meta.json` was left out, with exit code 0. A wrong time in that file dropped samples, and short tombstones ended the command with a panic.

**Cause.** Blocks were found by their `meta.json`, whose times have no checksum.

**Fix.** A directory with a ULID for its name, an index or chunks is a block. Its time range comes from the index.

**Test.** `TestDamagedBlockIsReportedOrImportedWhole`.

**Cost.** One more pass over each index; not measured.
