package batch

import (
	"slices"
	"strings"

	"github.com/prometheus/common/model"

	"panedb/internal/serieskey"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// isStateKey reports whether rules would take the series of key for their own state. A marker with
// topology.DeltaPointLabel describes a point instead, and holds in every cluster that has that point.
func isStateKey(key []byte) bool {
	name := wire.BorrowString(serieskey.FindValue(key, model.MetricNameLabel))
	return strings.HasPrefix(name, topology.StateMetricPrefix) && (slices.Contains(topology.StateMetrics, name) ||
		name == topology.PointMarkerMetric && serieskey.FindValue(key, ruleLabel) != nil)
}

// ruleLabel names the rule of a state series.
const ruleLabel = "panedb_rule"

// RenameStateSeries follows the last change of a client's labels. It prefixes the names of state series with
// exported_, and reports whether it may have changed a key.
func (b *Batch) RenameStateSeries() (mayHaveChanged bool) {
	for index := 0; b.hasStateKeys && index < len(b.Rows) && b.err == nil; index++ {
		row := &b.Rows[index]
		if key := b.GetKey(row); !row.IsDropped() && isStateKey(key) {
			name := append([]byte(model.ExportedLabelPrefix), serieskey.FindValue(key, model.MetricNameLabel)...)
			b.addLabelsExcept(row.key, func(name []byte) bool { return string(name) == model.MetricNameLabel })
			b.AddLabel(b.EncodeLabel([]byte(model.MetricNameLabel), name))
			b.rebindRow(row, b.BindAddedLabels(), 0)
		}
	}
	return b.hasStateKeys
}
