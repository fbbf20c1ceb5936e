package epoch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/topology"
)

const hour = 3_600_000

// newRetentionScenario has a live watermark, and a retention of one hour on the coordinator.
func newRetentionScenario(t *testing.T, version topology.ClusterVersion) *scenario {
	s := newScenario(t)
	s.state.Catalog.ClusterVersion = version
	s.state.Opened.Watermark, s.state.Opened.LiveWatermark = testClock, testClock
	return s
}

func (s *scenario) startTerm() {
	s.driver = NewDriver(Config{Term: s.driver.config.Term + 1, Retention: time.Hour, ReplaceAfter: time.Hour}, s.state, s.now, testClock+s.now)
	s.wait(40_000)
}

func (s *scenario) getRetainedSpan() int64 {
	return s.state.Opened.Watermark - s.state.Opened.RetentionCutoff
}

func TestRetentionOfAnUnreachableMemberApplies(t *testing.T) {
	for _, version := range []topology.ClusterVersion{1, topology.ClusterVersion2} {
		s := newRetentionScenario(t, version)
		s.retentions[3] = 5 * hour
		s.startTerm()
		cutoff := s.state.Opened.RetentionCutoff
		s.isSilent[3] = true
		s.now += 60_000
		for range 2 {
			s.state.Opened.Watermark += topology.PaneWidth
			s.startTerm()
			if version == 1 {
				require.Equal(t, cutoff, s.state.Opened.RetentionCutoff, "nothing expires while the retention is unknown")
			} else {
				require.EqualValues(t, 5*hour, s.getRetainedSpan())
				require.Greater(t, s.state.Opened.RetentionCutoff, cutoff)
			}
		}
		s.isSilent[3], s.retentions[3] = false, 2*hour
		s.wait(10_000)
		require.EqualValues(t, 2*hour, s.getRetainedSpan())
	}
}

func TestRaisedRetentionLowersTheCutoff(t *testing.T) {
	for name, test := range map[string]struct {
		version      topology.ClusterVersion
		prepare      func(*scenario)
		expectedSpan int64
	}{
		"healthy":                     {topology.ClusterVersion2, func(*scenario) {}, 5 * hour},
		"during an upgrade":           {1, func(*scenario) {}, hour},
		"a partition lacks a barrier": {topology.ClusterVersion2, func(s *scenario) { s.failsBarriers[2] = true }, hour},
		"a node is nearly full":       {topology.ClusterVersion2, func(s *scenario) { s.sizeCutoffs[2] = NearSizeLimit }, 5 * hour},
		"a size limit has set the cutoff": {topology.ClusterVersion2, func(s *scenario) {
			s.sizeCutoffs[2], s.driver.opened.IsSizeLimited = NearSizeLimit, true
			s.driver.opened.RetentionCutoff += topology.PaneWidth
		}, hour},
	} {
		s := newRetentionScenario(t, test.version)
		s.startTerm()
		test.prepare(s)
		s.wait(10_000)
		s.retentions[3] = 5 * hour
		s.wait(10_000)
		require.InDelta(t, test.expectedSpan, s.getRetainedSpan(), float64(topology.PaneWidth), name)
	}
}

func TestSizeLimitAppliesBeforeTheFirstWatermark(t *testing.T) {
	s := newScenario(t)
	s.state.Catalog.ClusterVersion = topology.ClusterVersion2
	for _, step := range []struct{ reported, expected int64 }{
		{NearSizeLimit, 0}, {testClock - 50*hour, testClock - 50*hour}, {NearSizeLimit, testClock - 50*hour}, {0, 0},
	} {
		s.sizeCutoffs[2] = step.reported
		s.wait(10_000)
		require.Zero(t, s.state.Opened.Watermark)
		require.Equal(t, step.expected, s.state.Opened.RetentionCutoff)
	}
}

func TestUpgradeKeepsTheCutoffOfASizeLimit(t *testing.T) {
	s := newScenario(t)
	s.state.Catalog.ClusterVersion = topology.ClusterVersion2 - 1
	for _, reported := range []int64{testClock - 50*hour, NearSizeLimit} {
		s.sizeCutoffs[2] = reported
		s.wait(10_000)
	}
	s.state.Catalog.ClusterVersion = topology.ClusterVersion2
	s.wait(10_000)
	require.EqualValues(t, testClock-50*hour, s.state.Opened.RetentionCutoff)
	s.sizeCutoffs[2] = 0
	s.wait(10_000)
	require.Zero(t, s.state.Opened.RetentionCutoff)
}

// An expected failure: no size limit has set the cutoff, so the correct span is 5 hours.
func TestRetentionRaisedWithTheUpgradeWaitsForFreeSpace(t *testing.T) {
	s := newRetentionScenario(t, 1)
	s.startTerm()
	s.sizeCutoffs[2], s.retentions[3] = NearSizeLimit, 5*hour
	s.wait(10_000)
	s.state.Catalog.ClusterVersion = topology.ClusterVersion2
	s.wait(10_000)
	require.InDelta(t, hour, s.getRetainedSpan(), 60_000)
	s.sizeCutoffs[2] = 0
	s.wait(10_000)
	require.EqualValues(t, 5*hour, s.getRetainedSpan())
}
