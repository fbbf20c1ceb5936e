# One node's wrong clock refused samples and resolved alerts

**Found by** a model's independent tests, ledger/02, ledger/03, ledger/05 and ledger/06.

**Symptom.** With one clock of three 15 minutes slow, that node answered current samples with `sample-too-far-ahead`. With one over an hour slow, its firing alerts reached Alertmanager as resolved. Its `ALERTS` samples were dropped. A fast one refused instant queries.

**Cause.** Only the watermark followed the median of the clocks. Writes, queries, backups and notifications read the local one.

**Fix.** They use `GetClusterTime`. A node that resumes from a pause reads old directives first, so the estimate is the latest of ten samples, not the newest. A new coordinator starts from it too. The first version counted only on the monotonic clock, which stands during a suspension, so resumed nodes refused current samples (a model's independent test, nodes/01). The estimate is now the later of those from both clocks. Until the first directive, a write with samples ahead of the clock gets 503 (nodes/07).

**Test.** `TestClusterTimeReplacesAWrongClock`, `TestUnconfirmedClockRefusesNoSampleForGood`, `TestClusterTimeOutlastsASuspensionAndAStepBack`. The scripts were rerun.

**Cost.** A clock that is set back on most nodes is followed 10 s later. One that steps forward on one node counts there for 10 s.
