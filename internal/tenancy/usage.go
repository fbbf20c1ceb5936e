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
	SilentProducers  int       `json:"silentProducers"`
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

	// receivedAt is set in that of a peer.
	receivedAt time.Time
}

type partitionReport struct {
	Series map[tenant.ID]int
	// Producers is nil if the leader could not count them.
	Producers map[tenant.ID]partition.ProducerCounts
}

// usageSnapshot is immutable. It keeps the last report of a node or a partition that is missing in an exchange.
type usageSnapshot struct {
	nodes      map[topology.NodeID]*nodeReport
	partitions map[topology.PartitionID]partitionReport
	totals     map[tenant.ID]Usage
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
	published := s.config.Cluster.GuessEpoch()
	s.updateFaultBacklog(published)
	s.recordContact(published)
	if s.HasTenants() || len(s.GetConfig().Overrides) > 0 {
		s.refreshUsage(ctx)
	}
	s.markRateLimited(published)
}

// refreshUsage does nothing if the last exchange is too recent.
func (s *Service) refreshUsage(ctx context.Context) {
	u, cluster := &s.usage, s.config.Cluster.Map()
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if time.Since(u.exchangedAt) < getMinExchangeInterval(cluster) {
		return
	}
	reports := s.fetchReports(ctx, cluster)
	reports[s.config.Cluster.LocalNode()] = s.buildReport()
	s.addReports(cluster, reports)
	u.exchangedAt = time.Now() // The calls that have waited for the mutex share this exchange.
}

func getMinExchangeInterval(cluster *topology.Map) time.Duration {
	return time.Duration(len(cluster.Nodes)) * time.Second / maxCallsPerSecond
}

// addReports replaces the snapshot. It requires the mutex of the usageTable.
func (s *Service) addReports(cluster *topology.Map, reports map[topology.NodeID]*nodeReport) {
	next := &usageSnapshot{nodes: map[topology.NodeID]*nodeReport{}, partitions: map[topology.PartitionID]partitionReport{}}
	if previous := s.usage.snapshot.Load(); previous != nil {
		next.nodes, next.partitions = maps.Clone(previous.nodes), maps.Clone(previous.partitions)
	}
	for node, report := range reports {
		if previous := next.nodes[node]; previous != nil && node != s.config.Cluster.LocalNode() {
			s.chargeReport(previous, report, tickInterval+getMinExchangeInterval(cluster))
		}
		next.nodes[node] = report
		for id, led := range report.Partitions {
			if led.Producers == nil {
				led.Producers = next.partitions[id].Producers
			}
			next.partitions[id] = led
		}
	}
	maps.DeleteFunc(next.nodes, func(node topology.NodeID, _ *nodeReport) bool { return cluster.Nodes[node].ID == 0 })
	next.sumTotals()
	s.usage.snapshot.Store(next)
}

// chargeReport takes from the buckets what a peer has admitted between two reports. If those are
// further apart than usualInterval, the full buckets have lost the refill of that time, so it is credited.
func (s *Service) chargeReport(previous, report *nodeReport, usualInterval time.Duration) {
	missedTime := max(report.receivedAt.Sub(previous.receivedAt)-usualInterval, 0)
	for id, counters := range report.Counters {
		added := float64(counters.ChargedSamples - previous.Counters[id].ChargedSamples) // It is negative after a restart.
		if added -= s.GetLimits(id).IngestionRate * missedTime.Seconds(); added > 0 {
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
			reply, err := s.callPeer(ctx, node.PeerAddress, usageMethod, []byte{usageVersion})
			if err == nil && json.Unmarshal(reply, &report) == nil && report != nil {
				mutex.Lock()
				defer mutex.Unlock()
				reports[id], report.receivedAt = report, time.Now()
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
	leaders := s.listLeaders()
	survey, ids := s.getSurvey(leaders), s.ListTenants()
	report := &nodeReport{Counters: s.listCounters(), SummaryBytes: survey.summaryBytes, Partitions: map[topology.PartitionID]partitionReport{}}
	for _, local := range leaders {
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

// getSurvey returns one that covers leaders, except while the node has no epoch or cannot read them.
func (s *Service) getSurvey(leaders []*partition.Replica) *survey {
	s.usage.surveyMutex.Lock()
	defer s.usage.surveyMutex.Unlock()
	next := &survey{takenAt: time.Now(), producers: map[topology.PartitionID]map[tenant.ID]partition.ProducerCounts{}}
	if last := s.usage.survey; last != nil && time.Since(last.takenAt) < surveyInterval {
		next = &survey{last.takenAt, last.summaryBytes, maps.Clone(last.producers)}
	} else {
		next.summaryBytes = s.config.MeasureSummaries()
	}
	published := s.config.Cluster.GuessEpoch()
	for _, local := range leaders {
		if next.producers[local.ID()] == nil && published.Number != 0 {
			next.producers[local.ID()] = local.CountProducersByTenant(watermark.Request{Watermark: published.Watermark, Lateness: published.GetLateness()})
		}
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
				total.SilentProducers += counts.Silent
			})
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
	own := s.RestrictProducers(ids, partition.ProducerCounts{Total: published.Producers, Lagging: published.LaggingProducers})
	published.Producers, published.LaggingProducers = own.Total, own.Lagging
	return published
}

// RestrictProducers returns the part of the cluster's counts, all, that belongs to the tenants ids.
func (s *Service) RestrictProducers(ids []tenant.ID, all partition.ProducerCounts) (own partition.ProducerCounts) {
	if !s.HasTenants() && len(ids) == 1 && ids[0] == tenant.Anonymous {
		return all
	}
	if snapshot := s.usage.snapshot.Load(); snapshot != nil {
		for _, id := range ids {
			total := snapshot.totals[id]
			own.Total, own.Lagging, own.Silent = own.Total+total.Producers, own.Lagging+total.LaggingProducers, own.Silent+total.SilentProducers
		}
	}
	return own
}

// CountRemoteSeries returns the tenant's active series in the partitions of which this node has no open replica, as of the last exchange.
// While a replica moves, the cluster's map does not tell that.
func (s *Service) CountRemoteSeries(id tenant.ID) (count int) {
	if snapshot := s.usage.snapshot.Load(); snapshot != nil {
		isLocal := map[topology.PartitionID]bool{}
		for _, local := range s.config.Partitions.List() {
			isLocal[local.ID()] = true
		}
		for partitionID, report := range snapshot.partitions {
			if !isLocal[partitionID] {
				count += report.Series[id]
			}
		}
	}
	return count
}
