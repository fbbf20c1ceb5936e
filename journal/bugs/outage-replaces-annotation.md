# An outage replaces an annotation by the error of its query (open)

- **Found by:** a model's lead, which another model reproduced with five nodes.
- **Showed:** Two nodes were killed, which stopped a partition. The others resent their firing alerts with `<error expanding template: ...>` in each annotation that calls `query`. With one node killed, all 29 resends had the right text.
- **Cause:** Annotations are expanded for each request, and only label templates wait after a transient error.
- **Fix:** None was attempted. Holding the request would delay pages and let firing alerts expire. Keeping each alert's last text needs a budget, since it can be [1 MiB](unbounded-template-output.md), and would not help a start. The first resend after the outage expands the text again.
- **Test:** `TestResendDuringAnOutageReplacesAnAnnotationByItsQueryError`, an expected failure.
