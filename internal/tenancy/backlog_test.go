package tenancy

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/tenant"
	"panedb/internal/tenant/runtimeconfig"
	"panedb/internal/topology"
)

const startTime, second, minute = int64(1_800_000_000_000), 1000, 60_000

var limitedTenant = tenant.MustParse("a")

// testCluster has a simulated clock and epoch.
type testCluster struct {
	Cluster
	now       int64
	published topology.Published

	isLoadingHistory bool
}

func (c *testCluster) GuessEpoch() topology.Published { return c.published }
func (c *testCluster) GetClusterTime() time.Time      { return time.UnixMilli(c.now) }

func (c *testCluster) publishEpoch(now, watermarkAge int64, fault topology.Fault) {
	c.now, c.published = now, topology.Published{Epoch: topology.Epoch{Number: 1, Watermark: now - watermarkAge}, Lateness: 10 * minute, Fault: fault}
}

// newLimitedService gives limitedTenant a burst of one sample, which no test lasts long enough to refill.
func newLimitedService() (*Service, *testCluster) {
	cluster := &testCluster{}
	cluster.publishEpoch(startTime, 10*second, topology.Fault{})
	s := &Service{config: Config{Cluster: cluster}}
	overrides := &runtimeconfig.Overrides{Limits: runtimeconfig.Limits{IngestionRate: 1e-9, IngestionBurstSize: 1}}
	s.state.Store(&state{config: &runtimeconfig.Config{Overrides: map[tenant.ID]*runtimeconfig.Overrides{limitedTenant: overrides}}})
	return s, cluster
}

func isAdmitted(s *Service, timestamps ...int64) bool {
	_, isAdmitted := s.AdmitSamples(limitedTenant, slices.Values(timestamps), false)
	return isAdmitted
}

func TestBacklogsOfAllRecentFaultsAreExempt(t *testing.T) {
	s, cluster := newLimitedService()
	require.True(t, isAdmitted(s, startTime, startTime))
	cluster.publishEpoch(startTime+minute, 10*second, topology.Fault{Watermark: startTime, End: startTime + minute})
	require.Equal(t, []bool{false, true, false}, []bool{isAdmitted(s, startTime), isAdmitted(s, startTime+1, startTime+minute), isAdmitted(s, startTime+minute+1)})

	cluster.publishEpoch(startTime+5*minute, 10*second, topology.Fault{Watermark: startTime + 4*minute, End: startTime + 5*minute})
	require.True(t, isAdmitted(s, startTime+1, startTime+5*minute))
	cluster.publishEpoch(startTime+30*minute, 10*second, topology.Fault{Watermark: startTime + 29*minute, End: startTime + 30*minute})
	require.Equal(t, []bool{false, false, true}, []bool{isAdmitted(s, startTime+1), isAdmitted(s, startTime+25*minute), isAdmitted(s, startTime+30*minute)})
}

func TestRateDelaysNoSampleThatTheWatermarkWaitsFor(t *testing.T) {
	s, cluster := newLimitedService()
	require.True(t, isAdmitted(s, startTime, startTime))
	const awaitedTime = startTime - 10*minute
	cluster.publishEpoch(startTime, 31*second, topology.Fault{})
	require.False(t, isAdmitted(s, awaitedTime), "the cluster has had no fault")
	cluster.publishEpoch(startTime, 10*second, topology.Fault{Watermark: startTime - 2*minute, End: startTime - minute})
	require.False(t, isAdmitted(s, awaitedTime), "the watermark is current")

	cluster.publishEpoch(startTime, 31*second, topology.Fault{})
	require.False(t, isAdmitted(s, startTime-5*minute), "the watermark waits for another sender")
	require.False(t, isAdmitted(s, startTime-11*minute), "the sample is too late")
	require.True(t, isAdmitted(s, awaitedTime))

	cluster.publishEpoch(startTime+minute, 10*second, topology.Fault{})
	require.Equal(t, []bool{true, false}, []bool{isAdmitted(s, startTime-5*minute, startTime), isAdmitted(s, startTime+1)})
}

func TestRefundedWriteUsesNoBurstOnAnyNode(t *testing.T) {
	s, _ := newLimitedService()
	for _, isRefunded := range []bool{true, true, false} {
		require.True(t, isAdmitted(s, startTime, startTime))
		s.SettleCharge(limitedTenant, 2, isRefunded)
	}
	require.False(t, isAdmitted(s, startTime))
	require.Equal(t, int64(2), s.listCounters()[limitedTenant].ChargedSamples)
}

func TestBacklogOfTheAbsenceOfANodeIsExempt(t *testing.T) {
	s, cluster := newLimitedService()
	require.True(t, isAdmitted(s, startTime, startTime))
	s.recordContact(cluster.published)
	require.Equal(t, []bool{true, false}, []bool{isAdmitted(s, startTime-9*minute, startTime), isAdmitted(s, startTime+1)}, "the node has started")

	for now := startTime; now <= startTime+20*minute; now += second {
		cluster.publishEpoch(now, 10*second, topology.Fault{})
		s.recordContact(cluster.published)
	}
	s.recordContact(topology.Published{})
	cluster.publishEpoch(startTime+23*minute, 10*second, topology.Fault{})
	require.False(t, isAdmitted(s, startTime+22*minute))
	s.recordContact(cluster.published)
	require.Equal(t, []bool{false, true}, []bool{isAdmitted(s, startTime+19*minute), isAdmitted(s, startTime+20*minute, startTime+23*minute)}, "the node was cut off")
}

func (c *testCluster) IsLoadingHistory() bool { return c.isLoadingHistory }

func storeCounters(s *Service, counters map[tenant.ID]Counters) {
	snapshot := &usageSnapshot{nodes: map[topology.NodeID]*nodeReport{1: {Counters: counters}}}
	snapshot.sumTotals()
	s.usage.snapshot.Store(snapshot)
}

func TestHistoryLoadIsExemptWhileAnotherTenantWaitsForIt(t *testing.T) {
	for _, age := range []int64{2 * minute, 60 * minute} {
		s, cluster := newLimitedService()
		require.True(t, isAdmitted(s, startTime, startTime))
		cluster.publishEpoch(startTime, age, topology.Fault{})
		cluster.isLoadingHistory = true
		storeCounters(s, map[tenant.ID]Counters{limitedTenant: {Samples: 1}})
		require.False(t, isAdmitted(s, startTime-age+second), "the tenant delays only itself")
		storeCounters(s, map[tenant.ID]Counters{limitedTenant: {Samples: 1}, tenant.Anonymous: {Samples: 1}})
		require.Equal(t, []bool{true, false}, []bool{isAdmitted(s, startTime-age+second), isAdmitted(s, startTime)})
		cluster.isLoadingHistory = false
		require.False(t, isAdmitted(s, startTime-age+second), "a cluster that has been current does not wait for it")
	}
}

func TestTenantIsRateLimitedUntilItsSendersHaveRetried(t *testing.T) {
	s, _ := newLimitedService()
	for _, step := range []struct {
		elapsed      time.Duration
		refusedCount int64
		isExpected   bool
	}{{0, 5, false}, {time.Second, 6, true}, {time.Minute, 6, true}, {2 * time.Minute, 6, false}, {3 * time.Minute, 0, false}, {4 * time.Minute, 1, true}} {
		storeCounters(s, map[tenant.ID]Counters{limitedTenant: {RateLimitedSamples: step.refusedCount}})
		require.Equal(t, step.isExpected, s.listRateLimited(time.UnixMilli(startTime).Add(step.elapsed))[limitedTenant], "after %s", step.elapsed)
	}
}

func TestTenantIsRateLimitedByWritesThatWereNotDecoded(t *testing.T) {
	s, _ := newLimitedService()
	for _, isExpected := range []bool{false, true} {
		s.RecordRateRefusal(limitedTenant)
		storeCounters(s, s.listCounters())
		require.Equal(t, isExpected, s.listRateLimited(time.UnixMilli(startTime))[limitedTenant])
	}
}
