package tenancy

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"panedb/internal/partition"
	"panedb/internal/tenant"
	"panedb/internal/tenant/runtimeconfig"
	"panedb/internal/topology"
	"panedb/internal/watermark"
	"panedb/internal/wire"
)

// The messages of usageMethod, from topology.ClusterVersion5 on:
//
//	request = version:byte
//	reply   = JSON of nodeReport
const (
	usageMethod  = "tenancy.usage"
	usageVersion = 1
)

const (
	usageTimeout       = 2 * time.Second
	maxConcurrentCalls = 16
	// A node calls at most maxCallsPerSecond peers a second, so a large cluster exchanges usage less often.
	maxCallsPerSecond = 16
	// surveyInterval is the time between two surveys of producers and summaries, which visit each of them.
	surveyInterval = 5 * time.Second
)

// Usage is that of one tenant in the whole cluster, as of the last exchange.
type Usage struct {
	Tenant           tenant.ID `json:"tenant"`
	ActiveSeries     int       `json:"activeSeries"`
	Producers        int       `json:"producers"`
	LaggingProducers int       `json:"laggingProducers"`
	SummaryBytes     int64     `json:"summaryBytes"`
	Counters
	Limits *runtimeconfig.Limits `json:"limits"`
}

// nodeReport is immutable.
type nodeReport struct {
	Counters     map[tenant.ID]Counters
	SummaryBytes map[tenant.ID]int64
	// Partitions has those that the node leads.
	Partitions map[topology.PartitionID]partitionReport
}

type partitionReport struct {
	Series    map[tenant.ID]int
	Producers map[tenant.ID]partition.ProducerCounts
}

// usageSnapshot is immutable. It keeps the last report of a node or a partition that is missing in an exchange.
type usageSnapshot struct {
	nodes      map[topology.NodeID]*nodeReport
	partitions map[topology.PartitionID]partitionReport
	totals     map[tenant.ID]Usage
	// writerCount counts the totals with Samples.
	writerCount int
}

type usageTable struct {
	// snapshot is nil until the first exchange.
	snapshot atomic.Pointer[usageSnapshot]

	// mutex serializes exchanges.
	mutex       sync.Mutex
	exchangedAt time.Time

	surveyMutex sync.Mutex
	survey      *survey
}

func (s *Service) exchangeUsage(ctx context.Context) {
	s.updateFaultBacklog(s.config.Cluster.GuessEpoch())
	if s.HasTenants() || len(s.GetConfig().Overrides) > 0 {
		s.refreshUsage(ctx)
	}
}

// refreshUsage does nothing if the last exchange is too recent.
func (s *Service) refreshUsage(ctx context.Context) {
	u, cluster := &s.usage, s.config.Cluster.Map()
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if time.Since(u.exchangedAt) < time.Duration(len(cluster.Nodes))*time.Second/maxCallsPerSecond {
		return
	}
	u.exchangedAt = time.Now()
	reports := s.fetchReports(ctx, cluster)
	reports[s.config.Cluster.LocalNode()] = s.buildReport()
	next := &usageSnapshot{nodes: map[topology.NodeID]*nodeReport{}, partitions: map[topology.PartitionID]partitionReport{}}
	if previous := u.snapshot.Load(); previous != nil {
		next.nodes, next.partitions = maps.Clone(previous.nodes), maps.Clone(previous.partitions)
	}
	for node, report := range reports {
		if previous := next.nodes[node]; previous != nil && node != s.config.Cluster.LocalNode() {
			s.chargeReport(previous, report)
		}
		next.nodes[node] = report
		maps.Copy(next.partitions, report.Partitions)
	}
	maps.DeleteFunc(next.nodes, func(node topology.NodeID, _ *nodeReport) bool { return cluster.Nodes[node].ID == 0 })
	next.sumTotals()
	u.snapshot.Store(next)
}

// chargeReport takes from the buckets what a peer has admitted between two reports.
func (s *Service) chargeReport(previous, report *nodeReport) {
	for id, counters := range report.Counters {
		if added := counters.ChargedSamples - previous.Counters[id].ChargedSamples; added > 0 { // It is negative after a restart.
			s.chargeRemoteSamples(id, added)
		}
	}
}

// fetchReports leaves out the peers that do not answer.
func (s *Service) fetchReports(ctx context.Context, cluster *topology.Map) map[topology.NodeID]*nodeReport {
	ctx, cancel := context.WithTimeout(ctx, usageTimeout)
	defer cancel()
	var mutex sync.Mutex
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentCalls)
	reports := map[topology.NodeID]*nodeReport{}
	for id, node := range cluster.Nodes {
		if id == s.config.Cluster.LocalNode() || !node.Alive || cluster.ClusterVersion < topology.ClusterVersion5 {
			continue
		}
		calls.Go(func() error {
			var report *nodeReport
			reply, err := s.config.Transport.Call(ctx, node.PeerAddress, usageMethod, []byte{usageVersion})
			if err == nil && json.Unmarshal(reply, &report) == nil && report != nil {
				mutex.Lock()
				defer mutex.Unlock()
				reports[id] = report
			}
			return nil
		})
	}
	_ = calls.Wait() // No call returns an error.
	return reports
}

func (s *Service) serveUsage(_ context.Context, request []byte) ([]byte, error) {
	decoder := wire.NewDecoder(request)
	decoder.Version(usageMethod, usageVersion)
	if err := decoder.Finish(); err != nil {
		return nil, err
	}
	return json.Marshal(s.buildReport())
}

func (s *Service) listCounters() map[tenant.ID]Counters {
	counters := map[tenant.ID]Counters{}
	for id := range s.meters.Range {
		s.updateMeter(id.(tenant.ID), func(m *meter) { counters[id.(tenant.ID)] = m.counters })
	}
	return counters
}

// buildReport returns current counters and series, with the last survey.
func (s *Service) buildReport() *nodeReport {
	survey, ids := s.getSurvey(), s.ListTenants()
	report := &nodeReport{Counters: s.listCounters(), SummaryBytes: survey.summaryBytes, Partitions: map[topology.PartitionID]partitionReport{}}
	for _, local := range s.listLeaders() {
		report.Partitions[local.ID()] = partitionReport{local.CountSeriesByTenant(ids), survey.producers[local.ID()]}
	}
	return report
}

func (s *Service) listLeaders() []*partition.Replica {
	return slices.DeleteFunc(slices.Clone(s.config.Partitions.List()), func(local *partition.Replica) bool {
		return s.config.Cluster.Leader(local.ID()) != s.config.Cluster.LocalNode()
	})
}

// survey is the part of a report that is expensive to collect. It is immutable.
type survey struct {
	takenAt      time.Time
	summaryBytes map[tenant.ID]int64
	producers    map[topology.PartitionID]map[tenant.ID]partition.ProducerCounts
}

func (s *Service) getSurvey() *survey {
	s.usage.surveyMutex.Lock()
	defer s.usage.surveyMutex.Unlock()
	if last := s.usage.survey; last != nil && time.Since(last.takenAt) < surveyInterval {
		return last
	}
	next := &survey{time.Now(), s.config.MeasureSummaries(), map[topology.PartitionID]map[tenant.ID]partition.ProducerCounts{}}
	published := s.config.Cluster.GuessEpoch()
	for _, local := range s.listLeaders() {
		next.producers[local.ID()] = local.CountProducersByTenant(watermark.Request{Watermark: published.Watermark, Lateness: published.GetLateness()})
	}
	s.usage.survey = next
	return next
}

func (u *usageSnapshot) sumTotals() {
	u.totals = map[tenant.ID]Usage{}
	update := func(id tenant.ID, change func(*Usage)) {
		total := u.totals[id]
		change(&total)
		u.totals[id] = total
	}
	for _, report := range u.nodes {
		for id, counters := range report.Counters {
			update(id, func(total *Usage) { total.add(counters) })
		}
		for id, size := range report.SummaryBytes {
			update(id, func(total *Usage) { total.SummaryBytes += size })
		}
	}
	for _, report := range u.partitions {
		for id, count := range report.Series {
			update(id, func(total *Usage) { total.ActiveSeries += count })
		}
		for id, counts := range report.Producers {
			update(id, func(total *Usage) {
				total.Producers, total.LaggingProducers = total.Producers+counts.Total, total.LaggingProducers+counts.Lagging
			})
		}
	}
	for _, total := range u.totals {
		if total.Samples > 0 {
			u.writerCount++
		}
	}
}

// ListUsage returns the usage of each of ids.
func (s *Service) ListUsage(ctx context.Context, ids []tenant.ID) []Usage {
	s.refreshUsage(ctx)
	usages, totals := make([]Usage, len(ids)), s.usage.snapshot.Load().totals
	for index, id := range ids {
		usages[index] = totals[id]
		usages[index].Tenant, usages[index].Limits = id, s.GetLimits(id)
	}
	return usages
}

// RestrictCoverage replaces the producers of published by those of the tenants ids, as of the last survey.
func (s *Service) RestrictCoverage(ids []tenant.ID, published topology.Published) topology.Published {
	if !s.HasTenants() && len(ids) == 1 && ids[0] == tenant.Anonymous {
		return published
	}
	published.Producers, published.LaggingProducers = 0, 0
	if snapshot := s.usage.snapshot.Load(); snapshot != nil {
		for _, id := range ids {
			published.Producers += snapshot.totals[id].Producers
			published.LaggingProducers += snapshot.totals[id].LaggingProducers
		}
	}
	return published
}

// CountRemoteSeries returns the tenant's active series in the partitions of which this node has no replica, as of the last exchange.
func (s *Service) CountRemoteSeries(id tenant.ID) (count int) {
	if snapshot, cluster := s.usage.snapshot.Load(), s.config.Cluster.Map(); snapshot != nil {
		for partitionID, report := range snapshot.partitions {
			if !cluster.HasReplica(partitionID, s.config.Cluster.LocalNode()) {
				count += report.Series[id]
			}
		}
	}
	return count
}
