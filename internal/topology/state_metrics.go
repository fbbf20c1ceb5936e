package topology

// StateMetrics name the series that hold the progress of a cluster's rules. They mean nothing to another cluster,
// so a client's series with such a name is renamed. Package rules defines each of them.
var StateMetrics = []string{
	"panedb_alert_active_since_seconds", "panedb_rule_checked", "panedb_rule_corrected", "panedb_rule_deferred", "panedb_rule_delivered",
	"panedb_rule_evaluated", "panedb_rule_failed", "panedb_rule_held", "panedb_rule_imported", "panedb_rule_series", "panedb_rule_stored",
}

// StateMetricPrefix starts each of StateMetrics, and PointMarkerMetric.
const StateMetricPrefix = "panedb_"
