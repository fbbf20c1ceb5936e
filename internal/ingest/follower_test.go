package ingest

import (
	"net/http"
	"testing"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"panedb/internal/ingest/remotewrite"
)

// resolveSeries returns the share that node would forward to the leader of the only partition.
func (n *testNode) resolveSeries(t *testing.T, leader *testNode, series ...prompb.TimeSeries) *share {
	request, err := n.service.startRequest()
	require.NoError(t, err)
	t.Cleanup(request.release)
	request.acquireBuffer()
	request.batch.SetReplicaLabels(DefaultReplicaLabels)
	request.batch.Buffer = marshalMessage(&prompb.WriteRequest{Timeseries: series})
	require.NoError(t, remotewrite.DecodeV1(&request.batch))
	request.orderRows()
	request.splitSegment(request.order)
	request.shares[0].request = request
	prepared := (&delivery{service: n.service, target: leader.id, ctx: t.Context(), deliveryBuffers: new(deliveryBuffers)}).prepareShares([]*share{&request.shares[0]})
	require.Len(t, prepared, 1)
	return prepared[0]
}

// startFollowedPartition returns a cluster that holds series, and whose first node leads.
func startFollowedPartition(t *testing.T, series ...prompb.TimeSeries) *testCluster {
	cluster := startCluster(t, clusterOptions{nodeCount: 3, partitionCount: 1})
	cluster.transferLeadership(0, cluster.nodes[0])
	requireReply(t, cluster.nodes[1].writeSeries(series...), http.StatusNoContent, len(series), 0)
	require.Len(t, cluster.readSamples(), len(series))
	return cluster
}

func TestFollowerForwardsACommandOrTheKeysOfNewSeries(t *testing.T) {
	cluster := startFollowedPartition(t, newSeries(0, 1, "__name__", "a"))
	leader, follower := cluster.nodes[0], cluster.nodes[1]
	known, added := newSeries(1, 2, "__name__", "a"), newSeries(1, 3, "__name__", "b")
	require.NotEmpty(t, follower.resolveSeries(t, leader, known).command)
	keyed := follower.resolveSeries(t, leader, known, added)
	require.Empty(t, keyed.command)
	require.Empty(t, keyed.samples.Keys[0])
	require.NotEmpty(t, keyed.samples.Keys[1])

	requireReply(t, follower.writeSeries(known, newSeries(0, 9, "__name__", "a")), http.StatusBadRequest, 1, 0, `{__name__="a"} at 1800000000000`)
	requireReply(t, follower.writeSeries(known, added), http.StatusNoContent, 2, 0)
	require.Equal(t, []string{`{__name__="a"} @0 1`, `{__name__="a"} @1 2`, `{__name__="b"} @1 3`}, cluster.readSamples())
}

func TestLeaderRefusesSeriesIDsOfAnotherTerm(t *testing.T) {
	cluster := startFollowedPartition(t, newSeries(0, 1, "__name__", "a"))
	leader, follower := cluster.nodes[0], cluster.nodes[1]
	current := follower.resolveSeries(t, leader, newSeries(1, 2, "__name__", "a"))
	outdated := follower.resolveSeries(t, leader, newSeries(2, 2, "__name__", "a"))
	outdated.followerTerm++

	follower.sendMessage(t, leader, messageHeader{kind: messageStep}, []*share{current, outdated}, nil)
	require.ErrorIs(t, outdated.reply.err, ErrUnavailable)
	require.Equal(t, []string{`{__name__="a"} @0 1`, `{__name__="a"} @1 2`}, cluster.readSamples())
}
