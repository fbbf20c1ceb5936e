package blockfile

// searchNear returns the first index in [start, end) for which isAfter is true, or end. Its
// cost follows the logarithm of the distance from hint.
func searchNear(hint, start, end int, isAfter func(index int) bool) int {
	for step := 1; start < end; step = min(2*step, end-start) {
		hint = min(max(hint, start), end-1)
		if isAfter(hint) {
			end = hint
			hint = max(end-step, (start+end)/2)
		} else {
			start = hint + 1
			hint = min(start+step-1, (start+end)/2)
		}
	}
	return start
}
