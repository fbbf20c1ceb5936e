package partition

import (
	"fmt"
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
)

func (p *pairTest) deleteSeries() {
	matchers := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "instance", fmt.Sprint(p.seriesNumber))}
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
			p.deleteSeries()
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
			p.deleteSeries()
			sendSeries(test.sendersAfter)
			values, markers := p.finishSeries()
			require.Len(t, values, 8)
			require.Equal(t, []int64{135_000}, listOffsets(markers))
		})
	}
}
