package partition

import (
	"fmt"
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/partition/selection"
)

func (p *pairTest) deleteSeries(seriesNumber int64) {
	matchers := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "instance", fmt.Sprint(seriesNumber))}
	require.Nil(p.t, applyCommand(p.local, EncodeDeletion([][]*labels.Matcher{matchers}, math.MinInt64, math.MaxInt64)))
}

func TestPairRewritesDeletedSamples(t *testing.T) {
	for _, test := range []struct {
		name       string
		senders    []SenderID
		phase      int64
		delta      DeltaTag
		hasRestart bool
	}{
		{name: "copies", senders: []SenderID{1, 2}},
		{name: "copies after a restart", senders: []SenderID{1, 2}, hasRestart: true},
		{name: "deltas", senders: []SenderID{1, 2}, delta: NewDeltaTag(1, 15_000)},
		{name: "standby", senders: []SenderID{2}, phase: -7_000},
	} {
		t.Run(test.name, func(t *testing.T) {
			p := newPairTest(t)
			p.seriesNumber = 1
			sendScrapes := func(senders ...SenderID) {
				for scrape := range int64(8) {
					for _, sender := range senders {
						p.send(0, delivery{sender: sender, offset: (scrape+1)*15_000 + int64(sender-1)*test.phase, delta: test.delta})
					}
				}
			}
			sendScrapes(1, 2)
			p.deleteSeries(p.seriesNumber)
			if test.hasRestart {
				p.restart()
			}
			sendScrapes(test.senders...)
			sendScrapes(test.senders...)
			values, _ := p.finishSeries()
			require.Equal(t, listOffsets(listScrapes(1, 15_000, test.phase, 1, 9)), listOffsets(values))
		})
	}
}

func TestPairRewritesADeletedStaleMarker(t *testing.T) {
	for _, test := range []struct {
		name                        string
		sendersBefore, sendersAfter []SenderID
	}{
		{"new standby", []SenderID{1}, []SenderID{2}},
		{"known standby", []SenderID{1, 2}, []SenderID{2}},
		{"elected sender", []SenderID{1, 2}, []SenderID{1}},
		{"both senders", []SenderID{1, 2}, []SenderID{1, 2}},
	} {
		t.Run(test.name, func(t *testing.T) {
			p := newPairTest(t)
			p.seriesNumber = 1
			sendSeries := func(senders []SenderID) {
				for _, sender := range senders {
					for _, sent := range append(listScrapes(sender, 15_000, 0, 1, 9), newMarker(sender, 135_000)...) {
						p.send(0, sent)
					}
				}
			}
			sendSeries(test.sendersBefore)
			p.deleteSeries(p.seriesNumber)
			sendSeries(test.sendersAfter)
			values, markers := p.finishSeries()
			require.Len(t, values, 8)
			require.Equal(t, []int64{135_000}, listOffsets(markers))
		})
	}
}

func TestPairRewritesAStaleMarkerBeforeADeletedValue(t *testing.T) {
	p := newPairTest(t)
	p.seriesNumber = 1
	ended := append(listScrapes(1, 15_000, 0, 1, 9), newMarker(1, 135_000)...)
	p.deliverLive(append(listScrapes(2, 15_000, 8_000, 1, 10), ended...), nil)
	p.deleteSeries(p.seriesNumber)
	p.send(0, ended...)
	_, markers := p.finishSeries()
	require.Equal(t, []int64{135_000}, listOffsets(markers))
}

func TestUnrelatedDeletionAddsNoStaleMarker(t *testing.T) {
	p := newPairTest(t)
	p.send(0, listScrapes(1, 15_000, 0, 1, 4)...)
	p.seriesNumber = 1
	p.send(0, append(listScrapes(1, 15_000, 0, 1, 4), newMarker(1, 60_000)...)...)
	p.deleteSeries(0)
	p.send(0, newMarker(2, 49_000)...)
	_, markers := p.finishSeries()
	require.Equal(t, []int64{60_000}, listOffsets(markers))
}

func TestRestoredDeletionKeepsTheHeldValueOfAStandby(t *testing.T) {
	for isRestored, expectedCount := range map[bool]int{false: 0, true: 1} {
		p := newVersion8PairTest(t)
		p.seriesNumber = 1
		p.send(0, delivery{sender: 1, offset: 15_000}, delivery{sender: 1, offset: 30_000})
		p.send(0, delivery{sender: 2, offset: 43_000})
		require.Len(t, p.local.pairs.ListHeldValues(), 1)
		deletion := selection.Deletion{ID: 1, CalledAt: startTime, MatcherSets: allSeries, MinTime: math.MinInt64, MaxTime: math.MaxInt64, IsRestored: isRestored}
		require.Nil(t, applyCommand(p.local, EncodeDeletionBatch([]selection.Deletion{deletion})))
		require.Len(t, p.local.pairs.ListHeldValues(), expectedCount)
	}
}
