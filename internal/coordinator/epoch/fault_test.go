package epoch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/coordinator/metadata"
	"panedb/internal/topology"
	"panedb/internal/watermark"
)

// newLiveScenario returns a scenario whose coordinator has just taken over a cluster with a watermark.
func newLiveScenario(t *testing.T, version topology.ClusterVersion) *scenario {
	s := newScenario(t)
	s.state.Catalog.ClusterVersion = version
	s.state.Opened = metadata.Opened{Epoch: topology.Epoch{Number: s.state.Opened.Number, Watermark: testClock}, LiveWatermark: testClock}
	s.driver = NewDriver(Config{Term: 2, Retention: time.Hour, ReplaceAfter: time.Hour}, s.state, s.now, testClock+s.now)
	return s
}

func TestFaultsArePublishedUntilSendersHaveReturned(t *testing.T) {
	s := newLiveScenario(t, topology.ClusterVersion2)
	s.wait(90_000)
	require.Equal(t, topology.Fault{Watermark: testClock, End: testClock, OutageEnd: testClock}, s.state.Published.Fault, "a new coordinator")
	s.wait(20_000)
	require.Zero(t, s.state.Published.Fault)

	s.refusals[2].IsRecent = true
	s.wait(20_000)
	s.refusals[2].IsRecent = false
	s.wait(10_000)
	require.Equal(t, topology.Fault{Watermark: testClock + 105_000, End: testClock + 130_000}, s.state.Published.Fault, "refused writes")
	directive, _ := s.agents[1].Directive()
	require.Equal(t, s.state.Published.Fault.End, directive.Request.FaultEnd)
}

func TestDirectivesOfClusterVersion1HaveNoFaultFields(t *testing.T) {
	s := newLiveScenario(t, 1)
	s.wait(10_000)
	directive, _ := s.agents[1].Directive()
	require.Zero(t, directive.Published.Fault)
	require.EqualValues(t, messageVersion, directive.Encode(nil)[0])
}

func TestExtensionIsCommittedAndContinuesUnderANewCoordinator(t *testing.T) {
	s := newLiveScenario(t, topology.ClusterVersion2)
	s.refusals[2] = watermark.Refusals{IsRecent: true, Duration: 200_000}
	s.wait(600_000)
	require.Positive(t, s.state.Opened.Extension.Length)
	settledTime := s.state.Published.GetSettledTime()
	s.driver = NewDriver(Config{Term: 3, Retention: time.Hour, ReplaceAfter: time.Hour}, s.state, s.now, testClock+s.now)
	s.wait(300_000)
	require.Equal(t, settledTime, s.state.Published.GetSettledTime())
	require.EqualValues(t, testClock+900_000, s.state.Published.Watermark)
	require.Equal(t, topology.MaxLateness, s.state.Opened.GetConfiguredLateness())
	require.Zero(t, s.state.Published.Fault)

	s.refusals[2] = watermark.Refusals{}
	s.wait(110_000)
	require.Zero(t, s.state.Opened.Extension)
	require.Equal(t, topology.MaxLateness, s.state.Published.Lateness)
}

func TestMemberLossIsRecordedFromClusterVersion2On(t *testing.T) {
	for _, version := range []topology.ClusterVersion{1, topology.ClusterVersion2} {
		s := newLiveScenario(t, version)
		s.wait(30_000)
		s.isSilent[3] = true
		s.wait(30_000)
		require.Equal(t, version == topology.ClusterVersion2, s.state.Opened.MemberLoss != watermark.MemberLoss{})
	}
}
