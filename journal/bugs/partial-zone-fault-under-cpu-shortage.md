# A partial zone fault interrupts a node for over 10 s (open)

- **Found by:** `faultcheck run --zones --nodes 9 --shards 4`, seeds 3401 and 3402.
- **Showed as:** Interruptions of 10.2 s, and after [the notice of loss](../one-way-loss.md) of 10.5 and 10.8 s. The faults were 50% loss in one direction, and dropped inbound dials. No sample was lost and no answer was wrong.
- **Cause:** That of the first is fixed. The other two were not traced. Up to four clusters with 21 nodes shared four cores then, so a shortage of CPU is likely, but not shown.
- **Fix:** Open. The hour on nine nodes has not been repeated on idle cores.
