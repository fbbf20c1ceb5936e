package summary

import (
	"panedb/internal/fanout"
	"panedb/internal/operator"
	"panedb/internal/topology"
)

// validity is the fanout.Bounds of one summary.
type validity struct {
	// Settled cells from minTime on have not changed since the epoch with the number changeEpoch.
	changeEpoch uint64
	minTime     int64
}

func getValidity(b fanout.Bounds, d *descriptor) validity {
	result := validity{minTime: b.RetentionCutoff + d.maxSampleAge}
	for _, name := range d.metricNames {
		result.changeEpoch = max(result.changeEpoch, b.ChangeEpochs[d.summary.Tenant.QualifyName(name)])
	}
	return result
}

// addRequest sets the summary and the partitions of request, and appends it.
func addRequest(e *fanout.Evaluation, d *descriptor, request operator.Request, previous topology.Epoch) {
	request.Summary, request.Partitions = d.summary, d.partitions
	e.Requests, e.Previous = append(e.Requests, request), append(e.Previous, previous)
	e.AddMetricNames(d.metricNames)
}
