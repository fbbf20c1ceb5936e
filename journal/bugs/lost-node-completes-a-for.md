# The loss of a node completed the `for` of a sender that used only that node

- **Found by:** a model's independent test of [the fix for dead hosts](for-of-a-dead-host-waits.md), before its release.
- **How it showed:** A host had a spike of 30 s under `for: 1m`. The one node that its sender used was killed during the spike, and returned after 130 s. The alert paged, although every sample was saved in the end (A1).
- **Cause:** The fix let 90 s of any silence complete a `for`. A2 asks for that, but A1 forbids it where panedb has caused the silence.
- **Fix:** If a series stopped during a fault, or while a node was unreachable, its last samples hold a pending alert until 90 s after that time.
- **Tests:** "the last samples of a producer complete no for while a node is unreachable" and "they complete it 90 s after the node has returned" in `internal/rules/alerting/testdata/faults.txt`.
- **That fix was too wide:** While a node stayed dead and was not removed, the `for` of every host that died waited for the lateness window (A2). A sender that has delivered since the loss does not depend on that node, so only a series whose last sample precedes it is held now. A gap had only the time of its first missing sample, which for a long interval is well after the loss, so from cluster version 7 it has the interval too. See "a host that has delivered since a node became unreachable completes its for after 90 s".
- **Cost:** The `for` of a host that dies together with a node waits until 90 s after that node has returned or is removed, and at most for the lateness window. The cluster cannot tell that host from a sender of the dead node.
- **A first fix was incomplete:** The rules that returned to the restarted node paged at once, since that node had seen no fault. It now takes the time before its start for one; see the scenario "nor do they when the rule returns to that node".
- **Two more cases,** from a model's independent test:
  - The rules that returned to a node after a pause or a cut paged at once, since only a start counted as the node's own absence. Now 45 s without an epoch do too; see "nor do they when the rule returns to a node that was paused".
  - `max(load) > 50`, and a comparison with a current threshold, paged, because the wait needed all inputs to be silent. Any series that a fault can have silenced now holds the firing of an alert that was pending before, unless that is [certain](one-lagging-host-pages-a-low-count.md) without it. An alert that the silence itself causes still pages after 90 s. See "the last samples of a sender of a lost node complete no for of an aggregate or a join, unless it holds without them".
- **That hold was too wide again:** By a model's independent review, one host that died with a node held every pending average of the fleet. A condition without bounds now tolerates 2% of such series.
- **What remains:** More of them still hold it for the lateness window, as in the loss of a zone, where release 4df59eb paged after 90 s. `known.txt` has the expected failure.
- **An attempt that was undone:** A rule without bounds was evaluated without the instances of those series, and a start that held there too went after the usual 90 s. A model's independent test then cut a third of the hosts off with their only node, for 200 s. A pending average and a ratio that held for the others paged after 100 s, and the backlog disproved them (A1). Until that backlog arrives, this history equals the loss of a zone with its hosts, so one of the two must be wrong, and the late page was chosen over the false one. See "nor does an average page that holds for the other hosts, and that their backlog disproves".
