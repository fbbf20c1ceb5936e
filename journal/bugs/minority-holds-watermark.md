# One sender held the watermark for everyone

- **Found by:** a model's independent tests, watermark/01, watermark/02, watermark/03, upgrades/01 and upgrades/04; a model's review of changed tests; a developer's fault runs, KB18. Most of it came with the [fault window](faults-count-against-senders.md), and was never released.
- **Showed as:** A watermark that was minutes old, or stood for good, so that instant queries got 503 and alerts waited. Triggers: one request that kept getting 503; a fault beside a slow, very late or rebooted producer; 3 s of outage in every 33 s; one slow backlog after an outage.
- **Cause:** The only way to keep a sample acceptable was to hold the watermark, so each protection cost everyone's freshness, and each timeout cost a sender's samples.
- **Fix:** A hold now keeps the start of the lateness window. For a minority the watermark goes on, and the difference is an extension (`watermark/extension.go`). Each partition leader lists in the barrier the producers that are current and lack nothing, and those cannot write there (`watermark/exemption.go`). A request that is refused for 100 s is an outage only if most producers lag; otherwise it exempts all producers, and no longer counts as a fault for alerts.
  - Three promises meet here: a sample over 10 minutes behind the watermark is refused; a delayed sender loses nothing; no minority holds the watermark. For a sender that panedb has kept out for 11 minutes, any two exclude the third. So the time for which panedb delayed a producer does not count as its lateness.
  - Rejected: extending the window for all producers at every hold. Samples that are too late by themselves would be accepted after ordinary faults, which the fault checker forbids. For the same reason the watermark still waits for short gaps, and for 105 s after a long outage.
  - Failed: exempting only the producers with a hold. A delayed sender also has producers that began during the fault, which nothing tells from any other new one.
  - Failed: timing out a slow minority's holds. It lost the rest of their backlogs, and still held the watermark for 100 or 700 s.
  - Failed: counting a hold from a producer's next sample, and removing the hold of each fault. `TestNoFaultCountsAgainstASender` lost samples.
  - Failed: ending a blocked sender's hold when no sample used the extension. A backlog that comes newest first reaches it last.
  - Separately, the older timestamps within each cAdvisor scrape counted as a backlog's progress, so its gaps never timed out. They extend no timeout now.
- **Test:** `extension_test.go` in internal/watermark and internal/partition; `TestRepeatedShortOutagesDoNotHoldTheWatermark`, with the 30 s of f86673b; `TestExtensionIsCommittedAndContinuesUnderANewCoordinator`.
- **Cost:** During an extension, too-late samples of delayed or new producers are accepted whatever their cause, and anyone's while a request has been refused for minutes. Meanwhile recorded points are stored later, a backup has more to read within `--epoch-retention`, and the backlog invalidates cached results of its metrics, as with a raised `--max-lateness`. In cluster version 2, barriers, rounds and the committed epoch have new fields, and the manifest a section. Until then the watermark waits for every hold. CPU not measured.
