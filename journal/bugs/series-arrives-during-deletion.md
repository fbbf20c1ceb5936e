# A series that arrives during a deletion can lose its recorded share

- **Found by:** a model's review of the deletion tests, in a unit test only. It is not reproduced on a real node.
- **Showed:** A new series that the selector matches was published after the deletion had read its inputs. Its recorded point was 11 during the call, and 1 after it.
- **Cause:** `keepRecordedPoints` lists the deleted series only in its first pass, and ends when the watermark is unchanged. So frozen rules miss the series, and retaining ones do if its epoch leaves the watermark unchanged.
- **Fix:** None tried. The write is concurrent with the deletion; a full fix must read the inputs after the partitions have fixed which samples they delete.
- **Test:** `TestSeriesThatArrivesDuringADeletionLosesItsRecordedShare`, an expected failure.

**Closed** by [one definition of a recorded point](../recorded-points.md), which replaces the mechanisms and expected failures above. Test: `TestDeletionIncludesTheStepsAndSeriesThatArriveUntilItBegins`.
