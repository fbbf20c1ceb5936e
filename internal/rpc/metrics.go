package rpc

import (
	"maps"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
)

var (
	requestsMetric     = prometheus.NewDesc("panedb_peer_requests_total", "Calls and messages received from peers.", []string{"method"}, nil)
	requestBytesMetric = prometheus.NewDesc("panedb_peer_request_bytes_total", "Size of the calls and messages received from peers.", []string{"method"}, nil)
	replyBytesMetric   = prometheus.NewDesc("panedb_peer_reply_bytes_total", "Size of the replies to peers.", []string{"method"}, nil)
)

// endpoint is a registered method. One of its handlers is set.
type endpoint struct {
	handler                                Handler
	messageHandler                         MessageHandler
	requestCount, requestBytes, replyBytes atomic.Int64
}

func (e *endpoint) countRequest(payload []byte) {
	e.requestCount.Add(1)
	e.requestBytes.Add(int64(len(payload)))
}

// CollectMetrics is a prometheus.CollectorFunc. It leaves out the methods that no peer has called.
func (t *Transport) CollectMetrics(metrics chan<- prometheus.Metric) {
	t.mutex.RLock()
	endpoints := maps.Clone(t.endpoints)
	t.mutex.RUnlock()
	for method, e := range endpoints {
		if e.requestCount.Load() == 0 {
			continue
		}
		for description, counter := range map[*prometheus.Desc]*atomic.Int64{requestsMetric: &e.requestCount, requestBytesMetric: &e.requestBytes, replyBytesMetric: &e.replyBytes} {
			metrics <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, float64(counter.Load()), method)
		}
	}
}
