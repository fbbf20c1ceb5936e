# A forced removal lowered the watermark

**Found by** a model's independent test, membership/18.

**Symptom.** For about a second, answers covered 45 s less.

**Cause.** The new coordinator continued from its own last directive, and had none after its restart.

**Fix.** The survey collects every survivor's newest epoch, and the confirmation carries the highest.

**Test.** `TestForcedRemovalKeepsTheSurvivorsEpoch`.

**Cost.** None.

**Left.** A model's independent test stopped one of three nodes for 60 s, and then lost the other two. After the forced removal, the first answer had a watermark 75 s below an earlier one. The survivor's state is the same whether the others served meanwhile or died with it. Moving the watermark to the clock would refuse the backlog of the second case, and answering nothing until it is there would stop queries for a whole catch-up. No fix was tried; the command now names this risk.
