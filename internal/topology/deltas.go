package topology

// OTLP deltas are stored as they are sent, and look like a counter. So each metric name and job
// that has deltas also has a marker series, by which queries refuse to read it as a counter:
//
//	panedb_otlp_delta{instance="panedb", metric=NAME, metric_job=JOB} 1
//
// Each delta has a marker sample at its own time, or less than DeltaMarkerInterval before it. No
// marker precedes all deltas, so earlier steps keep their results. Stored data depends on these values.
const (
	DeltaMarkerMetric          = "panedb_otlp_delta"
	DeltaMarkerInstance        = "panedb"
	DeltaMarkerNameLabel       = "metric"
	DeltaMarkerJobLabel        = "metric_job"
	DeltaMarkerInterval  int64 = 300_000
)
