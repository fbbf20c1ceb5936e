package rules

import (
	"panedb/internal/rules/recording"
	"panedb/internal/rules/ruleeval"
)

// Alert is an active alert in the format of the Prometheus API.
type Alert = ruleeval.Alert

// IncompleteAlertName is the alert that a node raises while it cannot evaluate its rules.
const IncompleteAlertName = ruleeval.IncompleteAlertName

// BoundaryMetric is recording.BoundaryMetric.
const BoundaryMetric = recording.BoundaryMetric

// The names of package recording that backups use.
var (
	ErrPointsOmitted = recording.ErrPointsOmitted
	IsStateMetric    = recording.IsStateMetric
	IsAlertMetric    = recording.IsAlertMetric
)
