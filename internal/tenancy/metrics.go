package tenancy

import (
	"github.com/prometheus/client_golang/prometheus"

	"panedb/internal/tenant"
)

func newDescription(name, help string) *prometheus.Desc {
	return prometheus.NewDesc("panedb_tenant_"+name, help, []string{"tenant"}, nil)
}

// Every metric covers this node alone, so the sum over the nodes is that of the cluster.
var (
	activeSeriesMetric = newDescription("active_series", "Active series in the partitions that this node leads.")
	summaryBytesMetric = newDescription("summary_bytes", "Memory of the summaries that this node owns.")
	counterMetrics     = map[*prometheus.Desc]func(Counters) float64{
		newDescription("samples_total", "Samples that this node received and confirmed as saved."): func(c Counters) float64 { return float64(c.Samples) },
		newDescription("refused_samples_total", "Samples that were refused for good."):             func(c Counters) float64 { return float64(c.RefusedSamples) },
		newDescription("dropped_samples_total", "Samples that metric_relabel_configs dropped."):    func(c Counters) float64 { return float64(c.DroppedSamples) },
		newDescription("rate_limited_samples_total", "Samples that got 503 for ingestion_rate."):   func(c Counters) float64 { return float64(c.RateLimitedSamples) },
		newDescription("queries_total", "Reads that this node received."):                          func(c Counters) float64 { return float64(c.Queries) },
		newDescription("failed_queries_total", "Reads that got an error."):                         func(c Counters) float64 { return float64(c.FailedQueries) },
		newDescription("query_cost_seconds_total", "Counted work, on all nodes, of those reads."):  func(c Counters) float64 { return c.QueryCostSeconds },
	}
)

// Describe implements prometheus.Collector. It describes nothing, which turns the registry's checks off.
func (s *Service) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector. A cluster with no tenants and no overrides has no metrics of tenants.
func (s *Service) Collect(metrics chan<- prometheus.Metric) {
	if !s.HasTenants() && len(s.GetConfig().Overrides) == 0 {
		return
	}
	report, seriesCounts := s.buildReport(), map[tenant.ID]int{}
	for _, led := range report.Partitions {
		for id, count := range led.Series {
			seriesCounts[id] += count
		}
	}
	for _, id := range s.ListTenants() {
		metrics <- prometheus.MustNewConstMetric(activeSeriesMetric, prometheus.GaugeValue, float64(seriesCounts[id]), id.String())
		metrics <- prometheus.MustNewConstMetric(summaryBytesMetric, prometheus.GaugeValue, float64(report.SummaryBytes[id]), id.String())
		for description, getValue := range counterMetrics {
			metrics <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, getValue(report.Counters[id]), id.String())
		}
	}
}
