package epoch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/coordinator/metadata"
	"panedb/internal/topology"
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
