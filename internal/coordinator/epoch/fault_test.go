package epoch

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/coordinator/metadata"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// newLiveScenario returns a scenario whose coordinator has just taken over a cluster with a watermark.
func newLiveScenario(t *testing.T) *scenario {
	s := newScenario(t)
	s.state.Opened = metadata.Opened{Epoch: topology.Epoch{Number: s.state.Opened.Number, Watermark: testClock}, LiveWatermark: testClock}
	s.driver = NewDriver(Config{Term: 2, Retention: time.Hour, ReplaceAfter: time.Hour}, s.state, s.now, testClock+s.now)
	return s
}

func TestFaultsArePublishedUntilSendersHaveReturned(t *testing.T) {
	s := newLiveScenario(t)
	s.state.Catalog.ClusterVersion = topology.ClusterVersion6
	getSpan := func() []int64 { return []int64{s.state.Published.Fault.Watermark, s.state.Published.Fault.End} }
	s.wait(90_000)
	require.Equal(t, []int64{testClock, testClock}, getSpan(), "a new coordinator")
	require.Zero(t, s.state.Published.Fault.RefusedAt)
	s.wait(20_000)
	require.Zero(t, s.state.Published.Fault)

	s.refusals[2].IsRecent = true
	s.wait(20_000)
	s.refusals[2].IsRecent = false
	s.wait(10_000)
	require.Equal(t, []int64{testClock + 105_000, testClock + 130_000}, getSpan(), "refused writes")
	require.Zero(t, s.state.Published.Fault.Outages)
	require.Equal(t, s.state.Published.Fault.End, s.state.Published.Fault.RefusedAt)
	var encoder wire.Encoder
	EncodePublished(&encoder, s.state.Published)
	require.Equal(t, s.state.Published.Fault, DecodePublished(wire.NewDecoder(encoder.Bytes)).Fault)
	directive, _ := s.agents[1].Directive()
	require.Equal(t, s.state.Published.Fault.End, directive.Request.FaultEnd)
}

func TestOutagesOfEarlierCoordinatorsStayPublished(t *testing.T) {
	s := newLiveScenario(t)
	var expectedEnds []int64
	for term := range uint64(2) {
		s.wait(60_000)
		s.now += 5000
		s.driver = NewDriver(Config{Term: 3 + term, Retention: time.Hour, ReplaceAfter: time.Hour}, s.state, s.now, testClock+s.now)
		expectedEnds = append([]int64{testClock + s.now}, expectedEnds...)
	}
	s.wait(30_000)
	for index, end := range expectedEnds {
		outage := s.state.Published.Fault.Outages[index]
		require.Equal(t, end, outage.End)
		require.InDelta(t, end-15_000, outage.Start, 10_000)
	}
	var encoder wire.Encoder
	EncodePublished(&encoder, s.state.Published)
	require.Equal(t, s.state.Published.Fault, DecodePublished(wire.NewDecoder(encoder.Bytes)).Fault)
}

func TestTimeSinceARestoredBackupIsPublishedAsAnOutage(t *testing.T) {
	const backupWatermark = testClock - 1_800_000
	s := newScenario(t)
	s.state.Catalog.Documents = map[string]metadata.Document{
		metadata.RestoreKey:    {Value: fmt.Appendf(nil, `{"watermark":%d,"resumeTime":%[1]d}`, backupWatermark)},
		metadata.HistoryEndKey: {Value: fmt.Append(nil, backupWatermark)},
	}
	s.driver = NewDriver(Config{Term: 2, Retention: time.Hour, ReplaceAfter: time.Hour}, s.state, s.now, testClock+s.now)
	s.wait(200_000)
	outage := s.state.Published.Fault.Outages[0]
	require.EqualValues(t, backupWatermark, outage.Start)
	require.InDelta(t, testClock+s.now, outage.End, maxEpochInterval)
}
