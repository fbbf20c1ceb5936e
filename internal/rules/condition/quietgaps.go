package condition

import (
	"cmp"
	"context"
	"math"

	"panedb/internal/operator/inputs"
	"panedb/internal/topology"
)

// QuietGaps tells the gaps of an Input that no sample has changed since InputRequest.QuietSince from those of a lagging sender. It is immutable.
type QuietGaps struct {
	// The times compare with those of Input.Groups. Only the samples through watermark count as late.
	watermark int64
	// firstChange is the oldest late sample that any group can have, and firstChanges that of single groups, by their keys.
	firstChange  int64
	firstChanges map[uint64]int64
}

// HasGap is false if q is nil.
func (q *QuietGaps) HasGap(groupKey uint64, gap Gap) bool {
	if q == nil || max(gap.Due, gap.End) > q.watermark {
		return false
	}
	firstChange, found := q.firstChanges[groupKey]
	if !found {
		firstChange = math.MaxInt64
	}
	return min(firstChange, q.firstChange) > cmp.Or(gap.End, q.watermark)
}

// readQuietGaps sets those of the reads with a gap that ask for them. After an error it sets none.
func (r *Reader) readQuietGaps(ctx context.Context, published topology.Published, reads map[*grouping]*groupingRead) {
	var asking []*groupingRead
	var requests []inputs.ChangeRequest
	for _, read := range reads {
		if read.quietSince.Number != 0 && read.quietSince.Number < published.Number && len(read.groups) > 0 {
			asking = append(asking, read)
			requests = append(requests, inputs.ChangeRequest{Since: read.quietSince, MetricName: read.metricName, Projection: read.projection, MinTime: math.MinInt64})
		}
	}
	if len(requests) == 0 {
		return
	}
	changes, err := r.environment.Config.Summaries.ListChanges(ctx, published.Epoch, r.environment.Config.Tenant, requests)
	for i := 0; err == nil && i < len(asking); i++ {
		read := asking[i]
		quiet := &QuietGaps{watermark: read.quietSince.Watermark + read.MinAge, firstChange: math.MaxInt64, firstChanges: map[uint64]int64{}}
		if all := changes[i].All; !all.IsEmpty() {
			quiet.firstChange = max(all.MinTime, 0) + read.MinAge
		}
		for _, change := range newLabelIndex(changes[i].ByLabels).listMatches(read.selector) {
			key, time := read.getGroupKey(change.labels), change.value.MinTime+read.MinAge
			if len(read.stages) > 0 { // Its group would need a lookup.
				quiet.firstChange = min(quiet.firstChange, time)
			} else if known, found := quiet.firstChanges[key]; !found || time < known {
				quiet.firstChanges[key] = time
			}
		}
		read.quietGaps = quiet
	}
}
