package backup

import (
	"slices"

	"github.com/prometheus/common/model"

	"panedb/internal/rules/recording"
)

// The output of a rule is exempt from the replica labels and the label limits. A cluster whose settings differ from the source's
// applies them to a whole page, so that output goes in pages of its own, which claim the settings of the cluster.

// isRuleOutput reports whether the source's rules have written a series. A replica label of the source shows that for removed rules too.
func (r *sampleRun) isRuleOutput(series Series) bool {
	name := series.Labels.Get(model.MetricNameLabel)
	_, isRecorded := r.request.Source.Names[name]
	return isRecorded || recording.IsRuleMetric(name) || slices.ContainsFunc(r.sourceReplicaLabels, series.Labels.Has)
}

// selectSeries returns a function that calls send with pages of the series of its argument for which isSelected holds.
func selectSeries(isSelected func(Series) bool, send func([]byte) error) func([]byte) error {
	return func(page []byte) error {
		if isStatePage(page) { // No rule has sender state.
			if isSelected(Series{}) {
				return send(page)
			}
			return nil
		}
		pages := pageSplitter{emit: func(selected exportReply) error { return send(selected.page) }}
		if err := decodePage(page, func(series Series) error {
			if !isSelected(series) {
				return nil
			}
			return pages.addSeries(series)
		}); err != nil {
			return err
		}
		return pages.flush()
	}
}
