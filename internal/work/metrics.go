package work

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

var (
	jobsMetric    = prometheus.NewDesc("panedb_queue_jobs", "Jobs of queries in the node's queue.", []string{"state"}, nil)
	backlogMetric = prometheus.NewDesc("panedb_queue_backlog_seconds", "Predicted time until all jobs in the queue have finished.", nil, nil)
	refusalMetric = prometheus.NewDesc("panedb_queue_refusals_total", "Jobs that were refused because they could not finish in time.", nil, nil)
)

// Describe implements prometheus.Collector.
func (q *Queue) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(q, descriptions)
}

// Collect implements prometheus.Collector.
func (q *Queue) Collect(metrics chan<- prometheus.Metric) {
	q.mutex.Lock()
	jobCount, waitingCount, refusalCount := len(q.jobs), q.waitingCount, q.refusalCount
	var totalCost time.Duration
	for _, job := range q.jobs {
		totalCost += job.cost
	}
	backlog := q.throughput.PredictDuration(totalCost)
	q.mutex.Unlock()
	metrics <- prometheus.MustNewConstMetric(jobsMetric, prometheus.GaugeValue, float64(waitingCount), "waiting")
	metrics <- prometheus.MustNewConstMetric(jobsMetric, prometheus.GaugeValue, float64(jobCount-waitingCount), "running")
	metrics <- prometheus.MustNewConstMetric(backlogMetric, prometheus.GaugeValue, backlog.Seconds())
	metrics <- prometheus.MustNewConstMetric(refusalMetric, prometheus.CounterValue, float64(refusalCount))
}
