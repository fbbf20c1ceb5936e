package query_test

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/query"
	"panedb/internal/query/querytest"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

func TestForwardedQuery(t *testing.T) {
	const text, end = `topk(2, sum by (service) (rate(load[1m])))`, querytest.HistoryStart + 300_000
	cluster := querytest.NewCluster(t, querytest.Options{})
	for rank, service := range []string{"api", "db", "web"} {
		for time := querytest.HistoryStart; time <= end; time += 15_000 {
			cluster.Append(labels.FromStrings("__name__", "load", "instance", service, "service", service), time, float64(int64(rank+1)*time/1000))
		}
	}
	cluster.Publish(end)
	request := query.Request{Query: text, Start: end - 60_000, End: end, Step: 15_000, Limit: 1}
	expected, err := cluster.Engines[0].Range(t.Context(), request)
	require.NoError(t, err)
	require.InDeltaSlice(t, []float64{2, 2, 2, 2, 2}, expected.Matrix.Values, 1e-9)
	require.NotEmpty(t, expected.Warnings)
	require.NotEmpty(t, expected.Infos)

	cluster.SetMaintained(20, querytest.ListSummaries(text)...)
	cluster.Publish(end)
	cluster.WaitWarm()
	checkEveryNode := func() {
		for _, engine := range cluster.Engines {
			actual, err := engine.Range(t.Context(), request)
			require.NoError(t, err)
			expected.Coverage.Epoch = cluster.Epoch()
			require.Equal(t, expected, actual)
		}
	}
	checkEveryNode()
	require.EqualValues(t, 2, cluster.ForwardedQueries.Load())

	for _, service := range cluster.Services {
		service.HandleForwarded(func(context.Context, []byte) ([]byte, error) { return nil, errors.New("injected failure") })
	}
	checkEveryNode()
	require.EqualValues(t, 2, cluster.ForwardedQueries.Load())
}

// homeRecorder records the first metric of the last call, and forwards nothing.
type homeRecorder struct{ metric string }

func (r *homeRecorder) Forward(_ context.Context, reads []summary.Read, _ []byte) []byte {
	r.metric = reads[0].Summary.MetricNames()[0]
	return nil
}

func TestJoinRunsOnTheOwnerOfItsManySide(t *testing.T) {
	var recorder homeRecorder
	engine := newEngine(newSmallCluster(t), func(config *query.Config) { config.Forwarder = &recorder })
	for _, join := range []string{`usage * on (pod) group_left max by (pod) (info)`, `max by (pod) (info) * on (pod) group_right usage`} {
		for _, text := range []string{join, fmt.Sprintf("sum(%s) / sum(quota)", join)} {
			recorder.metric = ""
			requireData(t, engine, query.Request{Query: text}, ``)
			require.Equal(t, "usage", recorder.metric, text)
		}
	}
}

func FuzzServeForwarded(f *testing.F) {
	engine := querytest.NewCluster(f, querytest.Options{NodeCount: 1, PartitionCount: 1}).Engines[0]
	f.Add([]byte("\x03\x09vector(1)\x00\x00\x02\x00\x00\xfe\xff\xff\xff\x7f\x00\x02\x01\x01\x00\x00\x00\x00"))
	f.Fuzz(func(t *testing.T, data []byte) {
		reply, err := engine.ServeForwarded(t.Context(), data)
		require.NotEqual(t, reply == nil, err == nil)
	})
}

func TestSharedRequestIsEvaluatedOnItsHomeNode(t *testing.T) {
	const text, start, end = `count(count by (service) (load) > 1)`, querytest.HistoryStart, querytest.HistoryStart + 300_000
	for version, expectedCount := range map[topology.ClusterVersion]int64{topology.ClusterVersion5: 0, topology.ClusterVersion6: 2} {
		cluster := querytest.NewCluster(t, querytest.Options{})
		cluster.Map.ClusterVersion = version
		cluster.Append(labels.FromStrings("__name__", "load", "instance", "a", "service", "api"), end-60_000, 1)
		cluster.SetMaintained(20, querytest.ListSummaries(text)...)
		cluster.Publish(end)
		// The second series is in an epoch that is not published yet.
		cluster.Append(labels.FromStrings("__name__", "load", "instance", "b", "service", "api"), end, 1)
		request := query.Request{Query: text, Start: start, End: end + 60_000, Step: 15_000, IsShared: true}
		request.At = &topology.Published{Epoch: cluster.OpenEpoch(end + 15_000)}
		for _, engine := range cluster.Engines {
			result, err := engine.Range(t.Context(), request)
			require.NoError(t, err)
			require.Equal(t, fmt.Sprintf("{} =>\n1 @[%d]\n1 @[%d]", end, end+15_000), querytest.FormatData(result, nil))
		}
		require.Equal(t, expectedCount, cluster.ForwardedQueries.Load())
	}
}
