package replica

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	elections, overloads, corruptions    prometheus.Counter
	proposedBytes                        prometheus.Counter
	checkpointFailures, snapshotInstalls prometheus.Counter
	scrubbedBytes, scrubPasses           prometheus.Counter
	snapshotBytes                        *prometheus.CounterVec
	syncSeconds, checkpointSeconds       prometheus.Histogram
}

func newMetrics(h *Host) *metrics {
	factory := promauto.With(h.config.Registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: "panedb_replica_" + name, Help: help})
	}
	newHistogram := func(name, help string, start float64) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{Name: "panedb_replica_" + name, Help: help, Buckets: prometheus.ExponentialBuckets(start, 3, 9)})
	}
	addGauge := func(name, help string, getValue func() int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "panedb_replica_" + name, Help: help}, func() float64 { return float64(getValue()) })
	}
	addReplicaCount := func(name, help string, isCounted func(Status) bool) {
		addGauge(name, help, func() (count int64) {
			for _, status := range h.Statuses() {
				if isCounted(status) {
					count++
				}
			}
			return count
		})
	}
	addReplicaCount("groups", "Raft groups with a replica on this node.", func(Status) bool { return true })
	addReplicaCount("led_groups", "Raft groups that this node leads.", func(s Status) bool { return s.IsLeader })
	addReplicaCount("leaderless_groups", "Local replicas that know no leader.", func(s Status) bool { return s.Leader == 0 })
	addReplicaCount("recovering_groups", "Local replicas that wait for their peers after a restart.", func(s Status) bool { return s.Recovering })
	addReplicaCount("failed_groups", "Local replicas with a storage or state machine failure.", func(s Status) bool { return s.Err != nil })
	addGauge("pending_bytes", "Bytes of commands that are accepted but not yet applied.", h.flusher.pendingBytes.Load)
	addGauge("wal_size_bytes", "Size of the write-ahead log.", func() (size int64) {
		for _, segment := range h.log.ListSegments() {
			size += segment.Size
		}
		return size
	})
	return &metrics{
		elections:          newCounter("elections_won_total", "Times that a replica on this node became the leader."),
		overloads:          newCounter("overload_refusals_total", "Commands refused because too many bytes were pending."),
		corruptions:        newCounter("corruptions_total", "Replicas found to be corrupt."),
		proposedBytes:      newCounter("proposed_bytes_total", "Bytes appended to the logs that this node leads."),
		checkpointFailures: newCounter("checkpoint_failures_total", "Checkpoints that failed."),
		snapshotInstalls:   newCounter("snapshot_installs_total", "Snapshots installed from peers."),
		scrubbedBytes:      newCounter("scrubbed_bytes_total", "Bytes of checkpoint files that were verified in the background."),
		scrubPasses:        newCounter("scrub_passes_total", "Completed background verifications of all checkpoint files."),
		snapshotBytes: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "panedb_replica_snapshot_bytes_total", Help: "Bytes of snapshot files that were sent, received, or reused from the local disk.",
		}, []string{"operation"}),
		syncSeconds:       newHistogram("wal_sync_duration_seconds", "Duration of one write and fsync of the write-ahead log.", 0.0003),
		checkpointSeconds: newHistogram("checkpoint_duration_seconds", "Duration of a checkpoint.", 0.01),
	}
}
