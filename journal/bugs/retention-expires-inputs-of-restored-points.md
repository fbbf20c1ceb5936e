# Retention expires the inputs of a backup's unstored points

Open; no fix was tried.

- **Found by:** a model's independent test. Release 518354f has it.
- **How it shows:** A rule has a window of 2 hours, and `--retention` is 3 hours. An empty cluster restores a backup that is 2 hours old. When a sender takes the watermark to the present, the backup's last recorded points fall from 480 to about 230, and are stored so.
- **Cause:** The cutoff follows the first jump of the watermark at once, since `getRetentionLag` is 0 until a watermark has been current. `keepRuleInputs` allows the rules only the lateness window and 30 minutes. So it takes a window and an age of the backup that together exceed the retention by that much.
- **Plan:** Hold the cutoff until the adopted points are stored. It is the mechanism of [another open bug](retention-changes-unstored-points.md), whose fix was undone. Until then, restore with a longer `--retention`.
- **Test:** `TestRetentionExpiresTheInputsOfRestoredUnstoredPoints` is an expected failure.
