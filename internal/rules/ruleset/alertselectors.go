package ruleset

import (
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
)

const (
	// AlertStateLabel holds the state of an alert in its series of AlertsMetric.
	AlertStateLabel = "alertstate"
	// MaxCorrectionDelay bounds how many milliseconds after its step a corrected sample of an alert is saved.
	MaxCorrectionDelay = 500
)

// CanSelectAlerts reports whether matchers accept AlertsMetric or ForStateMetric.
func CanSelectAlerts(matchers []*labels.Matcher) bool {
	return slices.ContainsFunc(alertMetrics, func(name string) bool { return CanSelectLabel(matchers, model.MetricNameLabel, name) })
}
