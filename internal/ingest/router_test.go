package ingest

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"panedb/internal/partition"
	"panedb/internal/replica"
	"panedb/internal/store"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

func (c *testCluster) transferLeadership(id topology.PartitionID, target *testNode) {
	group := replica.PartitionGroup(id)
	require.Eventually(c.t, func() bool {
		for _, node := range c.nodes {
			_ = node.TransferLeadership(group, target.id) // only the leader accepts
		}
		return target.Leader(group) == target.id
	}, waitTimeout, 20*time.Millisecond)
}

func TestWriteLeavesAnUnresponsiveLeader(t *testing.T) {
	for name, receiver := range map[string]int{"local": 0, "forwarded": 1} {
		t.Run(name, func(t *testing.T) {
			// With this timeout, only the new leader can end the first attempt.
			cluster := startCluster(t, clusterOptions{nodeCount: 3, partitionCount: 1, limits: Limits{Timeout: time.Hour}})
			paused := cluster.nodes[0]
			cluster.transferLeadership(0, paused)
			paused.dropsCommands.Store(true)
			series, expected := newFleetScrape(10, 0, 1)
			replies := make(chan *httptest.ResponseRecorder)
			go func() { replies <- cluster.nodes[receiver].writeSeries(series...) }()
			require.Eventually(t, func() bool { return paused.droppedCount.Load() > 0 }, waitTimeout, time.Millisecond)
			cluster.transferLeadership(0, cluster.nodes[2])
			requireReply(t, <-replies, http.StatusNoContent, 10, 0)
			require.Equal(t, expected, cluster.readSamples())
		})
	}
}

// The fourth node holds no replica, and its View always names the first leader.
func TestWriteFindsTheLeaderDespiteAStaleView(t *testing.T) {
	cluster := startCluster(t, clusterOptions{nodeCount: 4, partitionCount: 1, limits: Limits{Timeout: waitTimeout}})
	cluster.transferLeadership(0, cluster.nodes[2])
	requireReply(t, cluster.nodes[3].writeSeries(newSeries(0, 1, "__name__", "m")), http.StatusNoContent, 1, 0)
	cluster.nodes[0].stop()
	requireReply(t, cluster.nodes[3].writeSeries(newSeries(1, 2, "__name__", "m")), http.StatusNoContent, 1, 0)
	require.Equal(t, []string{`{__name__="m"} @0 1`, `{__name__="m"} @1 2`}, cluster.readSamples())
}

func TestWriteSurvivesTheLossOfANode(t *testing.T) {
	cluster := startCluster(t, clusterOptions{nodeCount: 3, partitionCount: 6, limits: Limits{Timeout: waitTimeout}})
	series, expected := newFleetScrape(100, 0, 1)
	requireReply(t, cluster.nodes[0].writeSeries(series...), http.StatusNoContent, 100, 0)
	cluster.nodes[1].stop()
	series, lines := newFleetScrape(200, 1, 2)
	requireReply(t, cluster.nodes[0].writeSeries(series...), http.StatusNoContent, 200, 0)
	require.ElementsMatch(t, append(expected, lines...), cluster.readSamples())
}

func TestWriteWithoutAQuorumIsUnavailable(t *testing.T) {
	cluster := startCluster(t, clusterOptions{nodeCount: 3, partitionCount: 3, limits: Limits{Timeout: 300 * time.Millisecond}})
	cluster.nodes[1].stop()
	cluster.nodes[2].stop()
	series, _ := newFleetScrape(100, 0, 1)
	// A refused sample must not turn the reply into a 400, which would drop the others.
	series = append(series, newSeries(3_600_000, 1, "__name__", "m"))
	requireReply(t, cluster.nodes[0].writeSeries(series...), http.StatusServiceUnavailable, 0, 0,
		"3 partitions did not confirm", "--write-timeout", "(write-unavailable)")
	require.Zero(t, cluster.nodes[0].service.memory.usedBytes.Load())
}

func drawReply(t *rapid.T) shareReply {
	indexes := rapid.IntRange(0, 99)
	reply := shareReply{kind: replyKind(rapid.IntRange(0, int(replyOutdated)).Draw(t, "kind"))}
	switch reply.kind {
	case replyFailed:
		reply.err = replica.ErrNotLeader.WithText(rapid.String().Draw(t, "text"))
		reply.leaderHint = topology.NodeID(rapid.Uint32().Draw(t, "hint"))
	case replyApplied:
		for _, count := range listSampleCounts(&reply.result, rapid.ByteRange(levelCounts, levelIndexes).Draw(t, "level")) {
			*count = partition.SampleCount{Total: indexes.Draw(t, "total"), Histograms: indexes.Draw(t, "histograms"), FirstIndex: indexes.Draw(t, "first")}
		}
		reply.result.Refused = slices.Sorted(slices.Values(rapid.SliceOfNDistinct(indexes, 0, 2, rapid.ID).Draw(t, "refused")))
		if rapid.Bool().Draw(t, "hasOutcomes") {
			reply.result.Outcomes = rapid.SliceOfN(rapid.Map(rapid.Byte(), func(code byte) store.Outcome { return store.Outcome(code) }), 100, 100).Draw(t, "outcomes")
		}
		reply.result.Deduplicated = indexes.Draw(t, "deduplicated")
		reply.result.Watermark, reply.result.Lateness = rapid.Int64().Draw(t, "watermark"), rapid.Int64().Draw(t, "lateness")
	case replyOutdated:
		reply.deletionCount = rapid.Uint64().Draw(t, "deletionCount")
	case replyOverLimit:
		reply.explanation = rapid.String().Draw(t, "explanation")
	}
	if reply.kind == replyNewSeries || reply.kind == replyOverLimit {
		reply.indexes = slices.Sorted(slices.Values(rapid.SliceOfNDistinct(indexes, 1, 50, rapid.ID).Draw(t, "indexes")))
	}
	return reply
}

func TestReplyRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		reply := drawReply(t)
		var encoder wire.Encoder
		encodeReply(&encoder, &reply)
		decoder := wire.NewDecoder(encoder.Bytes)
		require.Equal(t, reply, decodeReply(decoder, 100))
		require.NoError(t, decoder.Finish())
	})
}

func FuzzPeerMessages(f *testing.F) {
	for seed := range 8 {
		reply := rapid.Custom(drawReply).Example(seed)
		var encoder wire.Encoder
		encodeReply(&encoder, &reply)
		f.Add(encoder.Bytes)
	}
	f.Add(append([]byte{0, 0, 1, 7, 0, 0, 1, 1, 0x40, 2, 1}, make([]byte, 21)...))
	f.Fuzz(func(t *testing.T, message []byte) {
		decoder := wire.NewDecoder(message)
		decodeMessageHeader(decoder)
		shares, err := new(sharePool).decodeShares(decoder)
		if err != nil {
			shares = nil
		}
		for _, share := range shares {
			require.Len(t, share.samples.Hashes, len(share.samples.Values))
			require.Len(t, share.samples.Timestamps, len(share.samples.Values))
		}
		for _, index := range decodeReply(wire.NewDecoder(message), 100).indexes {
			require.True(t, index >= 0 && index < 100)
		}
	})
}

func TestOverloadedLeaderRefusesBeforeItBuildsACommand(t *testing.T) {
	cluster := startCluster(t, clusterOptions{nodeCount: 3, partitionCount: 1, limits: Limits{Timeout: waitTimeout}})
	leader := cluster.nodes[0]
	cluster.transferLeadership(0, leader)
	leader.isOverloaded.Store(true)
	series, expected := newFleetScrape(10, 0, 1)
	replies := make(chan *httptest.ResponseRecorder)
	go func() { replies <- cluster.nodes[1].writeSeries(series...) }()
	require.Eventually(t, func() bool { return leader.refusedCount.Load() > 2 }, waitTimeout, time.Millisecond)
	require.Zero(t, leader.enqueuedCount.Load())
	leader.isOverloaded.Store(false)
	requireReply(t, <-replies, http.StatusNoContent, 10, 0)
	require.Equal(t, expected, cluster.readSamples())
}

func TestKeysAreSentWhileTheOtherSharesCommit(t *testing.T) {
	cluster := startCluster(t, clusterOptions{nodeCount: 5, partitionCount: 2})
	leader, receiver := cluster.nodes[1], cluster.nodes[4] // The receiver has no replica.
	cluster.layout.Partitions[0].Leader = leader.id
	known, _ := newFleetScrape(20, 0, 1)
	requireReply(t, receiver.writeSeries(known...), http.StatusNoContent, 20, 0)
	cluster.transferLeadership(0, leader)
	cluster.transferLeadership(1, leader)
	conflicting, _ := newFleetScrape(20, 0, 2)
	requireReply(t, receiver.writeSeries(append(conflicting, newSeries(0, 1, "__name__", "new"))...), http.StatusBadRequest, 1, 0, "sample-conflict: 20 refused")
	requireReply(t, receiver.writeSeries(append(known, newSeries(0, 1, "job", "unnamed"))...), http.StatusBadRequest, 20, 0, "invalid-labels: 1 refused")
	require.Empty(t, leader.service.sessions.byTicket)

	for _, node := range cluster.nodes {
		node.dropsCommands.Store(true)
	}
	samples := []Sample{{Labels: labels.FromStrings("__name__", "newer"), Timestamp: testNow}}
	for host := range 20 {
		samples = append(samples, Sample{Labels: labels.FromStrings("__name__", "m", "instance", strconv.Itoa(host)), Timestamp: testNow + 1})
	}
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() { result <- receiver.service.Append(ctx, samples, AppendOptions{}) }()
	require.Eventually(t, func() bool {
		return leader.droppedCount.Load() >= 2
	}, waitTimeout, time.Millisecond, "both commands are proposed although neither completes")
	cancel()
	require.ErrorIs(t, <-result, ErrUnavailable)
}

func TestUnconfirmedCommandsWithoutSamplesAreNotAcknowledged(t *testing.T) {
	node := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1, limits: Limits{Timeout: 300 * time.Millisecond}}).nodes[0]
	node.dropsCommands.Store(true)
	matcherSets := [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "instance", "a")}}
	assert.ErrorIs(t, node.service.DeleteSeries(t.Context(), matcherSets, 0, testNow), ErrUnavailable)
	assert.ErrorIs(t, node.service.FenceWrites(t.Context()), ErrUnavailable)
	sendRequest(node.service.ServeOTLP, formatDelta("shop", "m", "library", -1e9, 0), "Content-Type", "application/json")
	require.Positive(t, node.droppedCount.Load())
	require.Zero(t, node.service.registrations.Len())
}

func TestDeletionLeavesAnUnresponsiveLeader(t *testing.T) {
	cluster := startCluster(t, clusterOptions{nodeCount: 3, partitionCount: 1, limits: Limits{Timeout: time.Hour}})
	paused := cluster.nodes[0]
	requireReply(t, paused.writeSeries(newSeries(0, 1, "__name__", "m", "instance", "a")), http.StatusNoContent, 1, 0)
	cluster.transferLeadership(0, paused)
	paused.dropsCommands.Store(true)
	results := make(chan error, 1)
	go func() {
		results <- paused.service.DeleteSeries(t.Context(), [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "instance", "a")}}, 0, testNow)
	}()
	require.Eventually(t, func() bool { return paused.droppedCount.Load() > 0 }, waitTimeout, time.Millisecond)
	cluster.transferLeadership(0, cluster.nodes[2])
	require.NoError(t, <-results)
	paused.dropsCommands.Store(false)
	require.Empty(t, cluster.readSamples())
}
