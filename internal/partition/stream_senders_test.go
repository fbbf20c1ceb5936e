package partition

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/topology"
	"panedb/internal/watermark"
)

// applyRequest applies a barrier of version that leaves the watermark.
func (p *pairTest) applyRequest(version topology.ClusterVersion, request watermark.Request) {
	epoch := topology.Epoch{Number: p.local.LastBarrier().Number + 1}
	require.Nil(p.t, applyCommand(p.local, EncodeEpochBarrier(version, epoch, math.MinInt64, request)))
}

func newStreamTestAt(t *testing.T, version topology.ClusterVersion) *pairTest {
	p := newPairTest(t)
	p.applyRequest(version, newDefaultRequest(startTime))
	return p
}

// isColliding sends a sample of the series name.
func (p *pairTest) isColliding(name string, sender SenderID, offset int64, tag MergeTag) bool {
	samples, encoder := newSamples(UsesVersion3, testSample{name, offset, 1}), new(WriteEncoder)
	samples.Senders, samples.MergeTags, samples.MergesStreams = []SenderID{sender}, []MergeTag{tag}, true
	result, _ := applyCommand(p.local, encoder.Encode(&samples, encoder.FindNewSeries(p.local, &samples))).(*WriteResult)
	return cmp.Or(result, new(WriteResult)).Collision.Total > 0
}

// isCollisionFound replaces the sender of a series replacedCount times, and sends a second stream through the last one.
func (p *pairTest) isCollisionFound(replacedCount SenderID, interval int64) bool {
	for sender := range replacedCount + 1 {
		for scrape := range int64(4) {
			require.Empty(p.t, p.sendStreamSample(1+sender, (4*int64(sender)+scrape)*interval, 7).Refused)
		}
	}
	return p.sendStreamSample(1+replacedCount, (8*int64(replacedCount)+7)*interval/2, 8).Collision.Total == 1
}

func TestStreamsOfASenderCollideAfterManyReplacements(t *testing.T) {
	for _, replacedCount := range []SenderID{maxStreamSenders - 1, maxStreamSenders, 100} {
		p := newStreamTestAt(t, topology.ClusterVersion9)
		p.restart()
		require.True(t, p.isCollisionFound(replacedCount, 10_000), replacedCount)
		require.LessOrEqual(t, p.local.set.instrumentMemory.GetUsedBytes(), int64(2*maxStreamSenders*ownershipPageBytes))
		require.Equal(t, replacedCount < maxStreamSenders, newStreamTestAt(t, topology.ClusterVersion8).isCollisionFound(replacedCount, 10_000), "an older log keeps its meaning")
	}
}

// This is an expected failure: the correct result has the collision.
func TestStreamsOfASenderBeyondTheBoundMerge(t *testing.T) {
	require.False(t, newStreamTestAt(t, topology.ClusterVersion9).isCollisionFound(maxStreamSenders, 1000))
}

// The index of the senders, and the deletion of empty pages, differ after a restart.
func TestEvictionOfSendersDoesNotDependOnRestarts(t *testing.T) {
	for seed := range uint64(10) {
		random, collisionCount := rand.New(rand.NewPCG(seed, 9)), 0
		running, restarted := newStreamTestAt(t, topology.ClusterVersion9), newStreamTestAt(t, topology.ClusterVersion9)
		for step := range int64(3000) {
			name, sender := fmt.Sprint(random.IntN(10)), SenderID(1+step/100+random.Int64N(12))
			offset, tag := (step/50+random.Int64N(2))*30_000, NewMergeTag(1+random.Uint32N(2), 3_600_000)
			expected := running.isColliding(name, sender, offset, tag)
			require.Equal(t, expected, restarted.isColliding(name, sender, offset, tag), "step %d of seed %d", step, seed)
			if expected {
				collisionCount++
			}
			if random.IntN(300) == 0 {
				restarted.restart()
			}
		}
		require.Positive(t, collisionCount)
		for id := range uint64(10) {
			senderCount := 0
			for _, table := range running.local.senderStreams.tables {
				senderCount += min(len(table.getOwnerships(id)), 1)
			}
			require.Equal(t, maxStreamSenders, senderCount)
		}
	}
}

// Two pods without start times collide for a minute. The next sample to arrive is that of the refused one, 44 s later.
func TestRefusedPodTakesOverOnlyFromAnOwnerThatCouldDeliver(t *testing.T) {
	const lastOffset, nextOffset = 60_000, 104_000
	owner, refused := NewMergeTag(7, startTime), NewMergeTag(7+1<<PodHashShift, startTime)
	for name, test := range map[string]struct {
		version topology.ClusterVersion
		// request, unless its Clock is 0, is that of a barrier before that sample.
		request   watermark.Request
		takesOver bool
	}{
		"no fault":               {topology.ClusterVersion9, watermark.Request{Clock: startTime + nextOffset - 5000, ServingFor: math.MaxInt64}, true},
		"before the next epoch":  {topology.ClusterVersion9, watermark.Request{}, false},
		"after an outage":        {topology.ClusterVersion9, watermark.Request{Clock: startTime + 900_000, ServingFor: 90_000}, false},
		"after another fault":    {topology.ClusterVersion9, watermark.Request{Clock: startTime + 150_000, ServingFor: math.MaxInt64, FaultEnd: startTime + 110_000}, false},
		"the owner stays silent": {topology.ClusterVersion9, watermark.Request{Clock: startTime + 210_000, ServingFor: 100_000}, true},
		"an older log":           {topology.ClusterVersion8, watermark.Request{}, true},
	} {
		p := newStreamTestAt(t, test.version)
		for offset := int64(0); offset <= lastOffset; offset += 10_000 {
			p.applyRequest(test.version, newDefaultRequest(startTime+offset))
			require.False(t, p.isColliding("0", 1, offset, owner), name)
			require.True(t, p.isColliding("0", 1, offset+4000, refused), name)
		}
		if test.request.Clock != 0 {
			p.applyRequest(test.version, test.request)
		}
		p.restart()
		require.Equal(t, !test.takesOver, p.isColliding("0", 1, nextOffset, refused), name)
		require.Equal(t, test.takesOver, p.isColliding("0", 1, nextOffset+6000, owner), name)
	}
}
