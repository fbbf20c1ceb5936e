# A wrong digest of the rule files misled a restart

- **Found by:** a model's reading, confirmed by another model's unit tests.
- **Showed:** A restart ignored rule files that had changed during a new node's first start. A crash during a reload could also leave an empty digest, with which the next start would undo a later reload; that crash was not reproduced.
- **Cause:** A first start recorded the digest of the files that it had [read again](earlier-rules-replace-a-later-reload.md), though it published none. Digest files were truncated and written in place, without a sync.
- **Fix:** Such a start records the files that it read first, unless the cluster runs the later ones. Digest files are replaced atomically.
- **Test:** `TestRestartPublishesFilesThatChangedDuringTheFirstStart` and `TestReloadDoesNotOverwriteDigestFilesInPlace`.
- **Cost:** Four syncs per reload or start; not measured.
