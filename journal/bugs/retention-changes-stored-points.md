# Retention made a recorded name differ from its stored points

- **Found by:** a model's independent test, audit/01.
- **Showed:** With `count_over_time(x[2h])` under `--retention 1h`, `r[25m]` and `r[2h]` had different values at each stored step, in one epoch.
- **Cause:** Windows under an hour read the rule's expression also at stored steps, whose oldest inputs had expired since.
- **Fix:** A query reads the stored points of the steps whose inputs reach before the retention cutoff.
- **Test:** `TestStoredPointsDecideAfterTheirInputsExpire`.
- **Cost:** Such windows gather raw points, with the cause `retention` in `panedb_rule_inexact_expansions_total`; not measured.
