# A restore took the watermark to the time of a fast producer

- **Found by:** a model's independent test, maintenance/08. No release has it.
- **Showed as:** one host's clock was 9 minutes fast. After a restore, the sender that resumed where the backup ended got `sample-too-late`.
- **Cause:** the newest samples of a backup count as progress, and a backup now holds those after its watermark.
- **Fix:** only samples up to half a lateness window after the backup's watermark count. That is as far as the watermark moves in an outage. That hid most of a backup whose source was loading history (reserve/03), so the bound applies only if a fast clock can explain the lead, up to 11 minutes.
- **Test:** `TestRestoreDoesNotFollowAFastProducer`, `TestRestoreShowsTheSamplesAfterALaggingWatermark`.
- **Cost:** later samples are saved, but queries show them only once the watermark has reached them, as in the source.
