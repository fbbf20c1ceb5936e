package inputs

import (
	"fmt"
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/serieskey"
	"panedb/internal/store"
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

func TestTooManyLabelSetsKeepOnlyTheOldestChanges(t *testing.T) {
	changes := NewMetricChanges()
	for i := range maxChangedLabelSets + 5 {
		time := int64(min(i, 1) * 100)
		changes.Merge(MetricChanges{All: EmptyRange, ByLabels: map[labels.Labels]TimeRange{labels.FromStrings("pod", fmt.Sprint(i)): {time, time}}})
	}
	require.Equal(t, MetricChanges{All: TimeRange{100, 100}, ByLabels: map[labels.Labels]TimeRange{labels.FromStrings("pod", "0"): {0, 0}}}, changes)
}

func TestChangesThatAreNotListedCoverAllSeries(t *testing.T) {
	partition, err := store.Open(t.TempDir(), nil, store.Options{})
	require.NoError(t, err)
	defer partition.Close()
	request := ChangeRequest{Since: topology.Epoch{Number: 1, Watermark: startTime}, MetricName: "load", Projection: Projection{Names: []string{"pod"}}, MinTime: math.MinInt64}
	partition.ApplyBarrier(request.Since)
	for pod, age := range []int64{900, 2, 1} {
		id := partition.CreateSeries(serieskey.Append(nil, labels.FromStrings("__name__", "load", "pod", fmt.Sprint(pod))))
		partition.Append(startTime-age, []store.SeriesID{id}, []float64{1}, make([]store.Outcome, 1), 0)
	}
	partition.ApplyBarrier(topology.Epoch{Number: 2, Watermark: startTime})
	reader, err := partition.OpenReader(partition.LastBarrier(), tenant.Anonymous)
	require.NoError(t, err)
	defer reader.Close()

	tooMany := MetricChanges{All: EmptyRange, seriesCount: maxChangedSeries}
	tooMany.AddPartition(Reader{reader, reader.ListLateChanges}, request)
	require.Equal(t, TimeRange{startTime - 2, startTime - 1}, tooMany.All)
	require.Equal(t, map[labels.Labels]TimeRange{labels.FromStrings("pod", "0"): {startTime - 900, startTime - 900}}, tooMany.ByLabels)

	expired := NewMetricChanges()
	expired.AddPartition(Reader{reader, func(string, topology.Epoch, topology.Epoch) ([]store.LateChange, error) {
		return nil, store.ErrEpochUnavailable
	}}, request)
	require.Equal(t, TimeRange{startTime - store.SettledAge, startTime}, expired.All)
}
