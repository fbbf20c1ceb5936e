# A founder without `--backup-target` took writes before the wait for a backup's senders

- **Found by:** a model's independent test.
- **How it showed:** One of three founders of a replacement had the flag. In about one of five foundings, a current sample reached another founder first, and the backlog then got `sample-too-late`.
- **Cause:** Only a node with the flag waited until the target was read.
- **Fix:** At its first start, a node of a cluster without a watermark asks every live member whether it has read its target.
- **Test:** `TestFounderWithoutATargetTakesNoWriteBeforeAnotherHasReadIt`.
- **Cost:** One peer call for each pair of founders, from cluster version 8. A founder serves only once the others have started too, or have failed, or after 30 s.
