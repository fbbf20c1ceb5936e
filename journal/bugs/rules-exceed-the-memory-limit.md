# Accepted rules took a node over its memory limit

- **Found by:** a model's independent test, three times.
- **Showed as:** (1) a group of 1 MB with 10,000 regular expressions took a node of 256 MiB to 460 MiB, at every start. (2) 600 tenants with six small rules each took a node of 128 MiB to 207 MiB. (3) A POST of 690,000 empty rules took over 1,536 MiB before its 400.
- **Cause:** only the text of one tenant's rules had a limit. A compiled pattern has 45 KB for 40 characters, a tenant with rules has about 300 KB of its own, and the YAML library's memory follows the number of nodes, not of bytes.
- **Fix:** a POST is estimated before anything is compiled. The rules of all tenants may take a quarter of `--memory-limit`, and one tenant as much as it leaves free, so that it cannot exclude the others. A change that adds nothing, and a DELETE, always pass. The reservation for parsing counts the characters of structure.
- **Rules that are stored already** cannot be refused. Failing those that exceed a node's memory was rejected: nodes with different limits would disagree on a rule's owner and on what a recorded name holds. Instead a rule set keeps at most 8 MiB of compiled patterns, and holds the others weakly (`compiler.ReleasePattern`).
- **Remains:** the check uses the limit of the node that receives the POST, and concurrent POSTs at different nodes can each use the last free part. Rule files are not refused. The group of case 1, stored by the earlier release, now installs in 106 MiB, but its evaluation every minute still peaked at 287 of 256 MiB.
- **Test:** `TestRulerRefusesRulesBeyondTheirMemory` in test/guards; `TestSetKeepsBoundedPatterns` and `TestOnlyNewRulesGrowASet` in internal/rules/ruleset.
- **Cost:** a node of 1 GiB takes about 600 tenants with a few rules, or one with 18,000 ordinary rules.
