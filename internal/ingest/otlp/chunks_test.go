package otlp

import (
	"cmp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/ingest/batch"
	"panedb/internal/ingest/otlp/otlptest"
	"panedb/internal/topology"
)

func newChunkBatch() *batch.Batch {
	output := new(batch.Batch)
	output.Reset(topology.NewStaticMap([]string{"node"}, 1, 1), 0, nil)
	return output
}

func TestChunksComeOldestFirst(t *testing.T) {
	var points []otlptest.Point
	for index := range int64(3000) {
		points = append(points, otlptest.Stream{Name: "m"}.NewPoint(1+(index*37%100)*topology.PaneWidth, 1))
	}
	var timestamps []int64
	chunkCount := 0
	require.NoError(t, Protobuf.Divide(otlptest.MarshalRequest(points...), newChunkBatch(), Options{}).ParseEach(func(chunk *Request) error {
		for _, parsed := range chunk.points {
			timestamps = append(timestamps, parsed.timestamp)
		}
		chunkCount++
		return nil
	}))
	require.Len(t, timestamps, len(points))
	require.True(t, slices.IsSortedFunc(timestamps, cmp.Compare))
	require.Greater(t, chunkCount, 1)
}

func FuzzChunksHaveThePointsOfTheirRequest(f *testing.F) {
	f.Add(otlptest.MarshalRequest(otlptest.Stream{Name: "m"}.NewPoint(2000, 1), otlptest.Stream{Name: "h", Kind: otlptest.DeltaHistogram}.NewPoint(1, 1)), false)
	f.Add([]byte(` {"resource_metrics": [null, {"scopeMetrics": [{"metrics": [{"sum": null, "gauge": {"dataPoints": [ {"timeUnixNano": 5, "asInt": 1} , {} ]}}]}]}], "x": [1]}`), true)
	f.Add([]byte(`7`), true)
	f.Fuzz(func(t *testing.T, body []byte, isJSON bool) {
		encoding, options, output := Protobuf, Options{MemoryLimit: 1 << 30}, newChunkBatch()
		if isJSON {
			encoding = JSON
		}
		chunks := encoding.Divide(slices.Clone(body), newChunkBatch(), options)
		output.Buffer = body
		whole, err := encoding.Parse(output, options)
		if chunks == nil || err != nil {
			return
		}
		count := 0
		require.NoError(t, chunks.ParseEach(func(chunk *Request) error {
			count += len(chunk.points) + chunk.RejectedPointCount
			return nil
		}))
		require.Equal(t, len(whole.points)+whole.RejectedPointCount, count)
	})
}
