# Files stayed just over `--retention-size`

**Found by** `TestRetentionBySize`, in one run of three.

**Symptom.** A node that took no more writes kept 1,054,484 bytes under a limit of 1,048,576, for 3 minutes.

**Cause.** Unproven; the run was not reproduced. Expiry aimed at the limit itself, from an estimate. By reading, a block that is sampled after the cutoff has passed its trim time also asks for no checkpoint, so an idle node never rewrites it.

**Fix.** Expiry aims 5% below the limit, and a newly sampled block that is due asks for a checkpoint.

**Test.** `TestRetentionBySize`, unchanged. No test fails without the fix in every run.

**Cost.** Up to 5% less history under a size limit.
