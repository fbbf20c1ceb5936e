# One node's wrong clock refused samples and resolved alerts

**Found by** a model's independent tests, ledger/02, ledger/03, ledger/05 and ledger/06.

**Symptom.** With one clock of three 15 minutes slow, that node answered current samples with `sample-too-far-ahead`. With one over an hour slow, its firing alerts reached Alertmanager as resolved. Its `ALERTS` samples were dropped. A fast one refused instant queries.

**Cause.** Only the watermark followed the median of the clocks. Writes, queries, backups and notifications read the local one.

**Fix.** They use `GetClusterTime`. A node that resumes from a pause reads old directives first, so the estimate is the latest of ten samples, not the newest. A new coordinator starts from it too. The first version counted only on the monotonic clock, which stands during a suspension, so resumed nodes refused current samples (a model's independent test, nodes/01). The estimate is now the later of those from both clocks. Until the first directive, a write with samples ahead of the clock gets 503 (nodes/07).

A third independent test found three cases in which the estimate was taken for certain. A corrected slow clock looks like a suspension, so text lines were stamped hours ahead for 10 s (changes/01). Lines were stamped before the first directive (changes/03), and that directive spread its coordinator's wrong clock (changes/06). With two nodes running, the slow one's clock was the median, and current samples got 400 (changes/02). Now the clock is unconfirmed while the two estimates differ, and lines without a timestamp get 503 meanwhile. From cluster version 2 on, a directive says whether its clock is calibrated, and how much later the upper median is.

**Test.** `TestClusterTimeReplacesAWrongClock`, `TestUnconfirmedClockRefusesNoSampleForGood`, `TestClusterTimeOutlastsASuspensionAndAStepBack`, `TestOnlyACalibratedDirectiveConfirmsTheClock`, `TestDirectivesStateHowCertainTheClockIs`, `TestLaterOfTwoMiddleClocksDecidesWhatIsTooFarAhead`. The scripts were rerun.

**Cost.** A clock that is set back on most nodes is followed 10 s later. One that steps forward on one node counts there for 10 s: instant queries and samples that are too far ahead can get 503. The script of changes/01 expects 400 for such a sample at once, so it still fails on that point.
