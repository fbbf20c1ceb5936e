package store

import "panedb/internal/store/runs"

// CountSeriesByLabel calls visit for each label of the series with a sample in the range, and
// returns their number. A label may be visited several times; its counts then add up.
// visit must copy value to keep it.
func (r *Reader) CountSeriesByLabel(minTime, maxTime int64, visit func(name, value string, seriesCount int)) (seriesCount int, err error) {
	defer r.guardFaults().finish(&err)
	remaining, err := r.keepSampled(r.selectRuns(nil, minTime, maxTime), minTime, maxTime)
	seriesCount = remaining.Count()
	for _, candidates := range r.listParts(minTime, maxTime) {
		part := candidates.part
		ids := part.FilterSeries(remaining)
		if len(ids) == 0 {
			continue
		}
		remaining = runs.Subtract(remaining, ids)
		for _, name := range listVisibleNames(part) {
			pairCount, getPair := part.ListPairs(name)
			for position := range pairCount {
				if count := part.IntersectPostings(ids, getPair(position)).Count(); count > 0 {
					visit(name, part.GetPairValue(getPair(position)), count)
				}
			}
		}
	}
	return seriesCount, err
}
