# Huge pages for the Go heap, and a profile-guided build

Neither is in use.

## Problem

Where transparent huge pages are in `madvise` mode, the store asks for them and the Go heap does not. One uncontrolled full-size run in `always` mode did 1.8 times the counted work per CPU-second.

## Method

Single nodes ran side by side, pinned, on a 32-CPU EPYC virtual machine that ran nothing else, in rounds that rotated the CPUs. The load was `panedb loadgen --seed 7 --query-seed 9`, with 4 or 8 minutes of history, 15 or 25 s of warm-up and 45 s measured, so the end of the cold start is included. Rounds differed by 25% or more, so each figure is the change against the unchanged node of its round.

## Huge pages

The runtime maps each extension of the heap anew, which discards earlier advice. Two designs avoid that:

- **Reserve:** at start, allocate a slice of 12 or 20 GiB, advise it, and free it.
- **Collapse:** every 2 s, apply `MADV_HUGEPAGE` and `MADV_COLLAPSE` to the heap. 86c0f53 does so once per page, from 1 GiB to half of the memory limit.

| Design | Workload, hosts | Anonymous GiB | Cores in the measured time, % | CPU of the whole run, % |
|---|---|---|---|---|
| Reserve | Kubernetes, 6,000 | 3 to 4.5 | -45, +29, +8 | -8, +4, -2 |
| Reserve | Kubernetes, 16,000 | 7 | -12, -8, -10 | -3, -8, -7 |
| Collapse, prototype | Kubernetes, 6,000 | 3 to 4.5 | -40, -2, +9 | -3, 0, +1 |
| Collapse, prototype | Real clients, 8,000 | 1.3 | -6, +3, -7 | -1, -2, -2 |
| Collapse, 86c0f53 | Kubernetes, 16,000 | 7 to 8 | +25, -6, -2, +31, -3, +5 | +7, -2, +1, +6, +2, +1 |
| Collapse, 86c0f53 | Real clients, 24,000; both nodes missed queries | 5 to 6 | 0, -12, -1 | 0, -4, 0 |

Wrong guess: both designs put the same share of the heap on huge pages, so I took reserve's gain for collapse's, and committed collapse before measuring it at that size. It saved almost no user time and added system time. Its two worst rounds were the first on a new virtual machine, perhaps because each copy touches memory that the host has not backed yet. It was removed.

Reserve did gain, but was not committed, because it is not safe as written. The runtime may zero the whole slice if it overlaps pages that were used before, its metadata costs small nodes too, and strict overcommit would make the allocation fatal. These risks are reasoned, not observed. Nothing came near 1.8 times. The `always` mode itself, and heaps over 8 GiB, were not measured.

## Profile-guided build

`go tool pprof -proto` merged 24 full-size CPU profiles of the three workloads into a `default.pgo` of 2.2 MB, which was not committed.

| Workload, hosts | History samples per CPU-second, % | Cores in the measured time, % | CPU of the whole run, % |
|---|---|---|---|
| Kubernetes, 6,000 | +4, +9, +9 | -42, +34, +3 | -11, +1, -6 |
| Real clients, 8,000 | +6, +11, +4 | -6, -2, -2 | -5, -7, -2 |
| The same, means of two nodes each | +3, +5, +1 | -6, -2, 0 | -4, -3, -1 |

A gain of about 3% is likely, but it is below the range of the unchanged build, and the profile ages with the code.
