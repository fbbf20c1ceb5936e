package compiler

// Counts from sums: a sum cell holds its count, so it also serves count and
// group. (avg needs no rewrite: it compiles to the same summary as sum.)
//
//	needed:     count by (service) (up)
//	maintained: sum by (service) (up)
//	derivation: none; the cells are finalized to their counts

// servesMerge reports whether cells of maintained hold all that needed does.
func servesMerge(maintained, needed Merge) bool {
	return maintained == needed || maintained == MergeSum && needed == MergeCount
}
