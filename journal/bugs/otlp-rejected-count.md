# The OTLP reply counted too few rejected points

**Found by** a model's independent test.

**Symptom.** Three histogram points that conflicted only in their count gave `rejectedDataPoints` 1.

**Cause.** A partition only counted its refused samples. To count points, the gateway sent the first sample of each again, which for a histogram is `_sum`. If none of those was refused it reported 1, even when only `target_info` had been.

**Fix.** From cluster version 3 a partition returns the indexes of its refused samples, and a point counts if any of its samples is among them. Before that version, the gateway resends a share with refusals in 16 parts, and so on, until each part is all saved or all refused.

**Rejected.** One command for each point needs no recursion, but one late point would then cost thousands of log entries.

**Test.** `TestPointIsRejectedIfAnyOfItsSamplesIs`, at both versions.

**Cost.** About a byte of the peer reply for each refused sample. While versions are mixed, up to four further commits for a request with refusals.
