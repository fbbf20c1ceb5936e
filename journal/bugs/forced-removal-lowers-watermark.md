# A forced removal lowered the watermark

**Found by** a model's independent test, membership/18.

**Symptom.** For about a second, answers covered 45 s less.

**Cause.** The new coordinator continued from its own last directive, and had none after its restart.

**Fix.** The survey collects every survivor's newest epoch, and the confirmation carries the highest.

**Test.** `TestForcedRemovalKeepsTheSurvivorsEpoch`.

**Cost.** None.

**Left.** No survivor may have seen the newest watermark. That has [its own entry](stale-survivor-lowers-the-watermark.md).
