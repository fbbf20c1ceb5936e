# The work after bbeab1f that CI refused

Commit d192f9d044779df24c04dfa4fbb0e9595c18e9c0 holds features and speed work that followed release bbeab1f. CI refused it, because `TestTenantsBackupsAndCombinedWritesUnderFaults` failed. It is in the history of main through a merge that takes none of its files, so later work can use it: `git diff bbeab1f d192f9d`.

Its "cluster version 6" was never released, and is not the version 6 of main.

- **Ported singly:** the reservation of peer replies. The stalled reader of `ALERTS` that it saw once has [a fix](bugs/deferred-reader-stops-all-alert-rules.md) for a cause with the same symptoms.
- **Rejected:** an unlabeled import that skips samples of any series that ever had a replica label.
- **Not ported:** its bound on computed labels, its refusal of the most expensive scans in a lasting overload, and its other fixes.
- **Bugs that it lists, and that main probably has too:**
  - Ten fleets of full size that start their panels at once on 20 nodes do not settle.
  - A zone that loses half of its packets, on nodes that are short of CPU, interrupts a healthy node for over 10 s.
  - On 48 nodes that share four cores, the first requests with a million new series all time out together.
  - A sender with an interval of 2 minutes pauses for over 6, faults follow, and its backlog does not come oldest first: its oldest samples get `sample-too-late`.
  - Notifications for a delayed sender were missing once on two shared cores.
