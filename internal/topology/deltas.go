package topology

// OTLP deltas are stored as they are sent, and look like a counter. So each metric name and job
// that has deltas also has a marker series, by which queries refuse to read it as a counter:
//
//	panedb_otlp_delta{instance="panedb", metric=NAME, metric_job=JOB} 1
//
// It has a sample at the start of each DeltaMarkerInterval that has a delta. Stored data depends on these values.
const (
	DeltaMarkerMetric          = "panedb_otlp_delta"
	DeltaMarkerInstance        = "panedb"
	DeltaMarkerNameLabel       = "metric"
	DeltaMarkerJobLabel        = "metric_job"
	DeltaMarkerInterval  int64 = 300_000
)

// GetDeltaMarkerTime returns the timestamp of the marker for a delta at timestamp.
func GetDeltaMarkerTime(timestamp int64) int64 {
	return timestamp - (timestamp%DeltaMarkerInterval+DeltaMarkerInterval)%DeltaMarkerInterval
}
