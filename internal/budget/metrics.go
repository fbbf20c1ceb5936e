package budget

import "github.com/prometheus/client_golang/prometheus"

var (
	limitMetric   = prometheus.NewDesc("panedb_memory_budget_bytes", "The part of --memory-limit that consumers can reserve.", nil, nil)
	usageMetric   = prometheus.NewDesc("panedb_memory_used_bytes", "Memory that a consumer holds.", []string{"consumer"}, nil)
	refusalMetric = prometheus.NewDesc("panedb_memory_refusals_total", "Reservations that did not fit the budget.", []string{"consumer"}, nil)
)

// Describe implements prometheus.Collector.
func (b *Budget) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- limitMetric
	descriptions <- usageMetric
	descriptions <- refusalMetric
}

// Collect implements prometheus.Collector. Accounts of one name are added up.
func (b *Budget) Collect(metrics chan<- prometheus.Metric) {
	metrics <- prometheus.MustNewConstMetric(limitMetric, prometheus.GaugeValue, float64(b.limit))
	usedBytes, refusalCounts := map[string]int64{}, map[string]int64{}
	for _, account := range b.listAccounts() {
		usedBytes[account.name] += account.GetUsedBytes()
		refusalCounts[account.name] += account.refusalCount.Load()
	}
	for name, bytes := range usedBytes {
		metrics <- prometheus.MustNewConstMetric(usageMetric, prometheus.GaugeValue, float64(bytes), name)
		metrics <- prometheus.MustNewConstMetric(refusalMetric, prometheus.CounterValue, float64(refusalCounts[name]), name)
	}
}
