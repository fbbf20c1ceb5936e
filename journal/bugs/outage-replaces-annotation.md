# An outage replaced an annotation by the error of its query

- **Found by:** a model's suspicion, which another model reproduced with five nodes.
- **Showed:** Two nodes were killed, which stopped a partition. The others resent their firing alerts with `<error expanding template: ...>` in each annotation that calls `query`. With one node killed, all 29 resends had the right text.
- **Cause:** Annotations are expanded for each request, and only label templates wait after a transient error.
- **Fix:** A node caches the last text of each such annotation, and uses it after a transient error, for the same firing and up to 5 minutes of later steps. Holding the request would delay pages and let firing alerts expire.
- **Left at first:** Without a cached text the error was sent: for a start, after a failover or a restart, and after an eviction.
- **Test:** `TestResendDuringAnOutageKeepsAnAnnotationThatCallsQuery`. The case "later firing" of `TestCachedAnnotationDoesNotHideOtherErrors` shows the open part.
- **Cost:** A cache of up to 1/256 of `--memory-limit`.

The cached text first expired after 5 minutes of event time, which is less than one step of a slow group (a model's independent test, recoveries/03). It now lasts for at least one interval: `TestCachedAnnotationOutlastsOneLongInterval`.

From cluster version 3 on, the cached texts are part of the rule's saved state, so they outlast a failover: `TestFailoverKeepsAnAnnotationThatCallsQuery`. A start whose first query fails is [a limit](limits-of-waiting.md).
