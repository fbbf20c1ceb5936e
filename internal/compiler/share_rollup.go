package compiler

import "slices"

// Roll-up: the groups of a finer grouping merge into those of a coarser one.
//
//	needed:     sum by (service) (rate(x[5m]))
//	maintained: sum by (code, service) (rate(x[5m]))
//	derivation: regroup by (service)
//
// Every merge function is associative and sums are exact, so no bit changes. A
// top-k summary also serves every smaller k.

// deriveRollUp reports whether each group of needed is a union of groups of
// maintained, and whether the two differ.
func deriveRollUp(needed, maintained Summary) (regroup, ok bool) {
	if needed.Merge == MergeRows { // RestLabel depends on the grouping.
		return false, slices.Equal(needed.Grouping, maintained.Grouping)
	}
	isKept := func(name string) bool { return keepsLabel(maintained.Grouping, maintained.Without, name) }
	if needed.Without {
		ok = maintained.Without && isEvery(maintained.Grouping, func(name string) bool { return !keepsLabel(needed.Grouping, true, name) })
	} else {
		ok = isEvery(needed.Grouping, isKept)
	}
	isSame := needed.Without == maintained.Without && slices.Equal(needed.Grouping, maintained.Grouping) && needed.K == maintained.K
	return !isSame, ok && needed.K <= maintained.K
}

func isEvery(names []string, predicate func(string) bool) bool {
	return !slices.ContainsFunc(names, func(name string) bool { return !predicate(name) })
}
