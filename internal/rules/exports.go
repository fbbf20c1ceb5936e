package rules

import (
	"panedb/internal/rules/ruleeval"
)

// Alert is an active alert in the format of the Prometheus API.
type Alert = ruleeval.Alert

// IncompleteAlertName is the alert that a node raises while it cannot evaluate its rules.
const IncompleteAlertName = ruleeval.IncompleteAlertName
