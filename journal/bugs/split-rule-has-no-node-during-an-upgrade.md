# A rule of a split metric ran on no node during an upgrade

- **Found by:** a model's independent test.
- **How it showed:** During a rolling upgrade from release 7a90b46, rules such as `(x != +Inf) > 3600` were not evaluated if the rules of their metric were split over nodes.
- **Cause:** The part of a rule is a hash of its printed expression, and a later release changed the printer: `+Inf` became `Inf`. Each release assigned the rule to a node of the other.
- **Fix:** At cluster version 2 the hash uses Prometheus's printer, as that release does. A test pins the hashed texts of each version, so that a change of a printer fails it.
- **Its report:** Nothing had raised an alert, since a node watches only its own rules. For each tenant, one node now asks the owners every 30 s, and raises `PanedbRuleEvaluationIncomplete` for a rule that its owner has lacked three times in a row.
- **Tests:** `TestPartOfARuleIsThatOfEarlierReleases` and `TestRuleThatItsNodeLacksIsReported`.
- **Cost:** Such a rule can move once when the cluster reaches version 3. A cluster that stays at version 2 with nodes of three releases, among them 7a90b46 and one with the new printer but without this fix, still disagrees until those are upgraded.
