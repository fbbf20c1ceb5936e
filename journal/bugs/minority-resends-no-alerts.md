# A node without a majority resends no alert for 20 minutes (a limit)

- **Found by:** a model's independent test, waits/04.
- **Showed as:** With two of three nodes killed, the third sent only `PanedbRuleEvaluationIncomplete` in 200 s.
- **Cause:** A node without a coordinator retires its rules, and renews their alerts only after 20 minutes.
- **Limit:** An Alertmanager that restarts while most nodes are down lacks the firing alerts until the cluster serves again. It gets the survivor's own alert.
- **Proof:** An alert fires. In one history, two of three nodes stop, and Alertmanager restarts. In the other, the third node is cut off from them; they end the alert, deliver that and stop; and Alertmanager restarts before the third node's next request. That node sees the same in both: no peer, and an Alertmanager without alerts. The first history needs a resend. In the second, a resend starts a firing that no samples give, and that nobody can end, against A1. A model that did not write this proof checked it.
- **Test:** `TestNodeThatWasCutOffSendsNothingOld`.
