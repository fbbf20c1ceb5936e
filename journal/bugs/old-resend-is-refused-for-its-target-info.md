# An old resend was refused for its `target_info`

- **Found by:** a model's test of a rolling upgrade.
- **How it showed:** An export that 7a90b46 had saved was resent 11 minutes later. The reply had `sample-too-late` for `otel_resource_info`, although every point was saved. A resend in another grouping did the same for `target_info`.
- **Cause:** panedb derives those samples from the times of the points in each request, so a resend can have some that its original lacked.
- **Fix:** If no point of a part is refused, its too late samples are not reported.
- **Test:** `TestOldResendIsNotRefusedForItsTargetInfo`.
- **Cost:** None.
