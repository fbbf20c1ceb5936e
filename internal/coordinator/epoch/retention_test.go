package epoch

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/coordinator/metadata"
	"panedb/internal/topology"
	"panedb/internal/watermark"
)

const hour = 3_600_000

// newRetentionScenario has a live watermark, and a retention of one hour on the coordinator.
func newRetentionScenario(t *testing.T) *scenario {
	s := newScenario(t)
	s.state.Opened.Watermark, s.state.Opened.LiveWatermark = testClock, testClock
	return s
}

func (s *scenario) startTerm() {
	s.driver = NewDriver(Config{Term: s.driver.config.Term + 1, Retention: time.Hour, ReplaceAfter: time.Hour}, s.state, s.now, testClock+s.now)
	s.wait(40_000)
}

// setLegacyEpoch clears the fields that an epoch of cluster version 1 lacks.
func (s *scenario) setLegacyEpoch() {
	s.state.Opened.Retention, s.state.Opened.IsSizeLimited = 0, false
}

func (s *scenario) getRetainedSpan() int64 {
	return s.state.Opened.Watermark - s.state.Opened.RetentionCutoff
}

func TestRetentionOfAnUnreachableMemberApplies(t *testing.T) {
	for _, isUpgrade := range []bool{true, false} {
		s := newRetentionScenario(t)
		s.retentions[3] = 5 * hour
		s.startTerm()
		cutoff := s.state.Opened.RetentionCutoff
		s.isSilent[3] = true
		s.now += 60_000
		if isUpgrade {
			s.setLegacyEpoch()
		}
		for range 2 {
			s.state.Opened.Watermark += topology.PaneWidth
			s.startTerm()
			if isUpgrade {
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
		prepare      func(*scenario)
		expectedSpan int64
	}{
		"healthy":                     {func(*scenario) {}, 5 * hour},
		"a partition lacks a barrier": {func(s *scenario) { s.failsBarriers[2] = true }, hour},
		"a node is nearly full":       {func(s *scenario) { s.sizeCutoffs[2] = NearSizeLimit }, 5 * hour},
		"a size limit has set the cutoff": {func(s *scenario) {
			s.sizeCutoffs[2], s.driver.opened.IsSizeLimited = NearSizeLimit, true
			s.driver.opened.RetentionCutoff += topology.PaneWidth
		}, hour},
	} {
		s := newRetentionScenario(t)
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
	for _, reported := range []int64{testClock - 50*hour, NearSizeLimit} {
		s.sizeCutoffs[2] = reported
		s.wait(10_000)
	}
	s.setLegacyEpoch()
	s.startTerm()
	require.EqualValues(t, testClock-50*hour, s.state.Opened.RetentionCutoff)
	s.sizeCutoffs[2] = 0
	s.wait(10_000)
	require.Zero(t, s.state.Opened.RetentionCutoff)
}

// A limit: the epoch equals one whose cutoff a size limit has set. journal/bugs/upgrade-resets-size-cutoff.md has the proof.
func TestRetentionRaisedWithTheUpgradeWaitsForFreeSpace(t *testing.T) {
	s := newRetentionScenario(t)
	s.startTerm()
	s.sizeCutoffs[2], s.retentions[3] = NearSizeLimit, 5*hour
	s.setLegacyEpoch()
	s.startTerm()
	require.InDelta(t, hour, s.getRetainedSpan(), 60_000)
	s.sizeCutoffs[2] = 0
	s.wait(10_000)
	require.EqualValues(t, 5*hour, s.getRetainedSpan())
}

func TestInputsOfRecordingRulesExpireOnlyAfterTheirStepsAreStored(t *testing.T) {
	const heldSpan = hour + topology.MaxLateness + maxRecordingDelay
	for inputAge, expectedSpan := range map[string]int64{"300000": hour, "3600000": heldSpan, "86400000": heldSpan} {
		s := newRetentionScenario(t)
		s.startTerm()
		cutoff := s.state.Opened.RetentionCutoff
		s.state.Catalog.Documents = map[string]metadata.Document{metadata.RuleInputAgesKey: {Value: []byte(`{"a": 1, "b": ` + inputAge + `}`)}}
		for range 5 {
			s.now += 600_000
			s.state.Opened.Watermark += 600_000
			s.startTerm()
			require.GreaterOrEqual(t, s.state.Opened.RetentionCutoff, cutoff, inputAge)
		}
		require.Equal(t, expectedSpan, s.getRetainedSpan(), inputAge)
	}
}

// The cluster has never been current. Its watermark jumps by two hours, to the clock.
func TestRetentionFollowsTheJumpAfterARestoreOfRecordedPointsSlowly(t *testing.T) {
	const backupTime = testClock - 2*hour
	for settledTime, expectedCutoff := range map[int64]int64{0: testClock - hour, backupTime - topology.MaxLateness: backupTime - hour} {
		s := newScenario(t)
		s.state.Opened.Watermark = backupTime
		s.state.Catalog.Documents = map[string]metadata.Document{metadata.MinSettledTimeKey: {Value: fmt.Append(nil, settledTime)}}
		s.startTerm()
		s.driver.machine.Observe(watermark.Observation{Now: s.now, Clock: testClock, MinWatermark: testClock})
		s.wait(10_000)
		require.InDelta(t, testClock, s.state.Opened.Watermark, 120_000)
		require.InDelta(t, expectedCutoff, s.state.Opened.RetentionCutoff, 120_000, "settled time %d", settledTime)
	}
}

// The jump is below maxRetentionStep. The oldest unstored step is 5 minutes before the lateness window.
func TestJumpOfUnderAnHourExpiresNoInputOfAnUnstoredStep(t *testing.T) {
	const minute, backupTime = hour / 60, testClock - 55*hour/60
	for inputAge, expectedCutoff := range map[int64]int64{0: testClock - hour, 45 * minute: backupTime - 85*minute} {
		s := newScenario(t)
		s.state.Opened.Watermark = backupTime
		s.state.Catalog.Documents = map[string]metadata.Document{
			metadata.MinSettledTimeKey: {Value: fmt.Append(nil, backupTime-topology.MaxLateness)},
			metadata.RuleInputAgesKey:  {Value: fmt.Appendf(nil, `{"a": %d}`, inputAge)},
		}
		s.startTerm()
		s.driver.machine.Observe(watermark.Observation{Now: s.now, Clock: testClock, MinWatermark: testClock})
		s.wait(10_000)
		require.InDelta(t, testClock, s.state.Opened.Watermark, 120_000)
		require.InDelta(t, expectedCutoff, s.state.Opened.RetentionCutoff, 120_000, "input age %d", inputAge)
	}
}

// This is an expected failure: see docs/known-issues.md.
func TestRetentionExpiresInputsOfUnstoredStepsWithALongWindow(t *testing.T) {
	for name, test := range map[string]struct{ retention, inputAge, sizeCutoff int64 }{
		"the window exceeds the retention": {hour, 24 * hour, 0},
		"the size limit has shortened it":  {48 * hour, 24 * hour, testClock - 2*hour},
	} {
		s := newRetentionScenario(t)
		s.retentions[3] = test.retention
		s.state.Catalog.Documents = map[string]metadata.Document{metadata.RuleInputAgesKey: {Value: fmt.Appendf(nil, `{"a": %d}`, test.inputAge)}}
		s.startTerm()
		stepTime, cutoff := s.state.Opened.Watermark, s.state.Opened.RetentionCutoff
		s.now += topology.MaxLateness / 2
		s.state.Opened.Watermark += topology.MaxLateness / 2
		s.sizeCutoffs[3] = test.sizeCutoff
		s.startTerm()
		require.Greater(t, s.state.Opened.RetentionCutoff, max(cutoff, stepTime-test.inputAge), "unexpected pass: %s", name)
	}
}
