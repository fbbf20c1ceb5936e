package lifecycle

import (
	"bytes"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"

	"panedb/internal/longtest"
	"panedb/test/harness"
)

const (
	churnInterval, churnRetention = int64(5 * 60_000), int64(2 * 3_600_000)
	// remainingLegacyIDs are left to a new partition of the release that useUpSeriesIDs has edited.
	remainingLegacyIDs = 100
)

// useUpSeriesIDs edits the source of previousRelease, so that a new store has the state of one whose series have all expired.
func useUpSeriesIDs(t *testing.T, sourceDirectory string) {
	path, anchor := filepath.Join(sourceDirectory, "internal/store/store.go"), []byte("\tinitial := new(view)\n")
	source, err := os.ReadFile(path)
	require.NoError(t, err)
	edit := fmt.Appendf(nil, "if len(manifest) == 0 { state.nextID = NoSeries - %d; state.retired = &retiredSet{ids: runs.FromRange(0, state.nextID)} }\n%s", remainingLegacyIDs, anchor)
	require.NoError(t, os.WriteFile(path, bytes.Replace(source, anchor, edit, 1), 0o600))
}

// churnModel holds the samples that a cluster has acknowledged.
type churnModel struct {
	startTime, stepCount int64
	samplesBySeries      map[string][]model.SamplePair
}

func (m *churnModel) getTime(step int64) int64 { return m.startTime + step*churnInterval }

// formatStep returns the next scrape. Each starts five pods, of which one never ends.
func (m *churnModel) formatStep() (text string, samples map[string]model.SamplePair) {
	var builder strings.Builder
	samples = map[string]model.SamplePair{}
	for pod := range 5 * (m.stepCount + 1) {
		if pod%5 == 0 || m.stepCount-pod/5 < 3 {
			series, value := fmt.Sprintf(`load{instance="host", pod="%d"}`, pod), 1000*pod+m.stepCount
			samples[series] = model.SamplePair{Timestamp: model.Time(m.getTime(m.stepCount)), Value: model.SampleValue(value)}
			fmt.Fprintln(&builder, series, value, m.getTime(m.stepCount))
		}
	}
	return builder.String(), samples
}

// writeSteps sends each scrape twice, and reads the one before it.
func (m *churnModel) writeSteps(t *testing.T, nodeURL string, count int) {
	for range count {
		text, samples := m.formatStep()
		harness.Import(t, nodeURL, text)
		harness.Import(t, nodeURL, text)
		for series, sample := range samples {
			m.samplesBySeries[series] = append(m.samplesBySeries[series], sample)
		}
		readTime, expected := m.getTime(m.stepCount-1), map[string]float64{}
		for _, sample := range slices.Concat(slices.Collect(maps.Values(m.samplesBySeries))...) {
			if int64(sample.Timestamp) == readTime {
				expected["{}"] += float64(sample.Value)
			}
		}
		require.Equal(t, expected, harness.Query(t, nodeURL, "sum(last_over_time(load[1m]))", readTime))
		m.stepCount++
	}
}

// verifySamples compares the raw samples of the last half of the retention.
func (m *churnModel) verifySamples(t *testing.T, nodeURLs ...string) {
	endTime, expected := m.getTime(m.stepCount-1), map[string][]model.SamplePair{}
	for series, samples := range m.samplesBySeries {
		for _, sample := range samples {
			if int64(sample.Timestamp) > endTime-churnRetention/2 {
				expected[series] = append(expected[series], sample)
			}
		}
	}
	form := url.Values{"query": {fmt.Sprintf("load[%dms]", churnRetention/2)}, "time": {harness.FormatTime(endTime)}, "min_watermark": {harness.FormatTime(endTime)}}
	for _, nodeURL := range nodeURLs {
		var data struct{ Result model.Matrix }
		harness.GetData(t, nodeURL, "/api/v1/query", form, &data)
		actual := map[string][]model.SamplePair{}
		for _, series := range data.Result {
			actual[series.Metric.String()] = series.Values
		}
		require.Equal(t, expected, actual)
	}
}

// With the tag seriesidgaps, the low 32 bits of the IDs wrap in every epoch with new series.
func TestPartitionWithoutSeriesIDsContinuesAfterTheUpgrade(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	previous, next := buildRelease(t, previousRelease, useUpSeriesIDs), buildWithFlags(t, "", "-tags", "seriesidgaps")
	cluster := harness.StartClusterOf(t, previous, 3, map[string]any{"partitions": 1, "retention": fmt.Sprint(churnRetention, "ms"), "epoch-retention": "10s"})
	urls := cluster.URLs()
	m := &churnModel{startTime: time.Now().Add(-24 * time.Hour).Truncate(time.Hour).UnixMilli(), samplesBySeries: map[string][]model.SamplePair{}}
	m.writeSteps(t, urls[0], 16)
	for _, executable := range []string{next, previous, next} {
		restartWith(t, cluster.Nodes[0], executable)
		harness.WaitReady(t, cluster)
		m.writeSteps(t, urls[0], 1)
		m.verifySamples(t, urls...)
	}
	for number := range remainingLegacyIDs - 5*m.stepCount {
		harness.Import(t, urls[1], fmt.Sprintf("filler{instance=\"host\",number=\"%d\"} 1 %d", number, m.getTime(m.stepCount-1)))
	}
	text, _ := m.formatStep()
	reply, err := harness.Send(http.MethodPost, urls[0]+"/api/v1/import/prometheus", text)
	require.NoError(t, err)
	require.Equal(t, http.StatusServiceUnavailable, reply.Status, reply.Body)

	for _, member := range cluster.Nodes[1:] {
		restartWith(t, member, next)
		harness.WaitReady(t, cluster)
	}
	for index, member := range cluster.Nodes {
		m.writeSteps(t, urls[index], 6)
		member.Kill()
		m.writeSteps(t, urls[(index+1)%3], 6)
		if index == 0 { // The node must install a snapshot.
			blocks, _ := filepath.Glob(filepath.Join(member.DataDirectory(), "*/groups/*/state-*/*.block"))
			require.NotEmpty(t, blocks)
			for _, path := range blocks {
				require.NoError(t, os.Remove(path))
			}
		}
		require.NoError(t, member.Start())
		harness.WaitReady(t, cluster)
		deleted := fmt.Sprintf(`load{instance="host", pod="%d"}`, 5*(m.stepCount-4))
		harness.WaitUntil(t, func() error {
			address := member.URL + "/api/v1/admin/tsdb/delete_series?" + url.Values{"match[]": {deleted}}.Encode()
			reply, err := harness.Send(http.MethodPost, address, "", "Authorization", "Bearer "+cluster.AdminToken)
			if err == nil && reply.Status != http.StatusNoContent {
				err = fmt.Errorf("the deletion has status %d: %s", reply.Status, reply.Body)
			}
			return err
		})
		delete(m.samplesBySeries, deleted)
		m.verifySamples(t, urls...)
	}

	directory, target := filepath.Join(t.TempDir(), "backup"), harness.StartCluster(t, 1, nil)
	harness.RequireCommand(t, cluster, "backup", directory)
	harness.RequireCommand(t, target, "restore", directory)
	m.verifySamples(t, target.URLs()...)
}
