# Retention expired the inputs of a backup's unstored points

- **Found by:** a model's independent test. Release 518354f has it.
- **How it shows:** A rule has a window of 2 hours, and `--retention` is 3 hours. An empty cluster restores a backup that is 2 hours old. When a sender takes the watermark to the present, the backup's last recorded points fall from 480 to about 230, and are stored so.
- **Cause:** The cutoff follows the first jump of the watermark at once, since `getRetentionLag` is 0 until a watermark has been current. `keepRuleInputs` allows the rules only the lateness window and 30 minutes. So it takes a window and an age of the backup that together exceed the retention by that much.
- **Fix:** The time since a restored backup with recorded points counts as a downtime. After a jump of over an hour, the cutoff then catches up at twice the rate of the clock, as in a cluster that has been current.
- **Test:** `TestRetentionKeepsTheInputsOfRestoredUnstoredPoints`, `TestRetentionFollowsTheJumpAfterARestoreOfRecordedPointsSlowly`.
- **Cost:** The oldest restored samples stay longer, for up to the age of the backup. The size limit still applies.
- **Left,** from reading: the cutoff follows a jump of up to an hour at once, with or without a restore. One of over 30 minutes can so expire inputs of a rule whose window is within 70 minutes of the retention.
