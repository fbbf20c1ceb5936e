package ingest

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/ingest/batch/batchtest"
	"panedb/internal/ingest/otlp"
	"panedb/internal/ingest/otlp/otlptest"
	"panedb/internal/topology"
)

// maxDeltaShift is the documented time, in milliseconds, by which a delta can be stored after its end.
const maxDeltaShift = 16

// drawStreams changes one field at a time, so that many streams nearly collide, and some do.
func drawStreams(random *rand.Rand, count int) []otlptest.Stream {
	type attributes = otlptest.Attributes
	streams := []otlptest.Stream{{Name: "a.b", Kind: drawElement(random, otlptest.Gauge, otlptest.DeltaSum, otlptest.CumulativeHistogram)}}
	for len(streams) < count {
		stream := drawElement(random, streams...)
		switch random.IntN(5) {
		case 0:
			stream.Resource = drawElement(random, []attributes{
				{"service.name": "team/shop"}, {"service.namespace": "team", "service.name": "shop"}, {"service.name": "shop"},
				{"service.namespace": "blue"}, {"service.instance.id": "0", "k8s.pod.name": "a"},
			}...)
		case 1:
			stream.Scope = drawElement(random, []otlptest.Scope{
				{Name: "old"}, {Name: "new"}, {Name: "new", Version: "2"}, {Name: "new", SchemaURL: "u"},
				{Attributes: attributes{"x.y": 1}}, {Attributes: attributes{"x_y": 1}},
			}...)
		case 2:
			stream.Name = drawElement(random, "a.b", "a_b", "a.b.count", "c")
		case 3:
			stream.Kind = otlptest.Kind(random.IntN(int(otlptest.DeltaHistogram) + 1))
		case 4:
			stream.Attributes = drawElement(random, []attributes{
				{"job": "shop"}, {"exported_job": "shop"}, {"k8s.pod.name": "a"}, {"x.y": "1"}, {"x_y": "1"}, {"x_y": 1},
				{"x.y": "1;2", "x_y": "3"}, {"x.y": "1", "x_y": "2;3"}, {"otel_scope_name": "new"}, {"otel_temporality": "delta"},
			}...)
		}
		if !slices.ContainsFunc(streams, func(other otlptest.Stream) bool { return reflect.DeepEqual(stream, other) }) {
			streams = append(streams, stream)
		}
	}
	return streams
}

// trackedPoint has a value that no other point has.
type trackedPoint struct {
	otlptest.Point
	streamIndex int
	// series is the oracle: the result of translating the point alone.
	series []string
	// restoredSeries is those of series whose sample comes from the backup.
	restoredSeries []string
}

func drawPoints(t *testing.T, random *rand.Rand) (points []*trackedPoint) {
	for streamIndex, stream := range drawStreams(random, 14) {
		var ends []int64
		for _, minute := range random.Perm(9)[:3] {
			ends = append(ends, (testNow+int64(minute+1)*60_000)*1e6)
		}
		if stream.Kind == otlptest.DeltaSum || stream.Kind == otlptest.DeltaHistogram {
			ends = append(ends, ends[0]+300_000)
		}
		for _, end := range ends {
			value := len(points) + 2 // target_info has 1.
			point := &trackedPoint{streamIndex: streamIndex}
			point.Point = otlptest.Point{Stream: stream, Start: drawElement(random, 0, end, end-300_000, end-60e9), End: end, Value: float64(value), Count: uint64(value)}
			output := batchtest.NewBatch(otlptest.MarshalRequest(point.Point))
			parsed, err := otlp.Protobuf.Parse(output, otlp.Options{MemoryLimit: 1 << 30})
			require.NoError(t, err)
			require.NoError(t, parsed.Translate(t.Context(), nil, func([]otlp.PointRows) error { return nil }))
			for _, row := range output.Rows {
				if row.Value == point.Value {
					point.series = append(point.series, batchtest.DecodeKey(output.GetKey(&row)).String())
				}
			}
			points = append(points, point)
		}
	}
	return points
}

// checkSavedPoints verifies the samples against the oracle, and returns the points that have all of theirs.
func checkSavedPoints(t *testing.T, samples []Sample, points []*trackedPoint) (isSaved map[*trackedPoint]bool) {
	pointsBySeries, sampleCounts := map[string][]*trackedPoint{}, map[*trackedPoint]int{}
	isSaved = map[*trackedPoint]bool{}
	for _, sample := range samples {
		if name := sample.Labels.Get("__name__"); name == "target_info" || name == "otel_resource_info" {
			continue
		}
		point, series := points[int(sample.Value)-2], sample.Labels.String()
		require.Contains(t, point.series, series, "the labels depend on more than the point")
		isDelta, shift := sample.Labels.Has(topology.TemporalityLabel), sample.Timestamp-point.End/1e6
		require.True(t, shift == 0 || isDelta && shift > 0 && shift <= maxDeltaShift, "%s is %d ms after its point", series, shift)
		for _, other := range pointsBySeries[series] {
			require.NotSame(t, other, point, "%s has a point twice", series)
			// A backup has no fingerprints.
			isNear := slices.Contains(other.restoredSeries, series) == slices.Contains(point.restoredSeries, series) &&
				max(other.End/1e6-point.End/1e6, point.End/1e6-other.End/1e6) < topology.LookbackDelta
			isOneInstrument := other.Name == point.Name && other.Kind == point.Kind && reflect.DeepEqual(other.Scope, point.Scope)
			require.True(t, !isNear || other.streamIndex == point.streamIndex || isDelta && isOneInstrument, "%s merges %v and %v", series, point, other)
		}
		pointsBySeries[series] = append(pointsBySeries[series], point)
		sampleCounts[point]++
		isSaved[point] = sampleCounts[point] == len(point.series)
	}
	return isSaved
}

// The points are shuffled, batched at random, sent twice to random nodes, and sent again after a restore.
func TestEachOTLPPointIsSavedOnceWithItsOwnLabelsOrRefused(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			points := drawPoints(t, random)
			sendTwice := func(cluster *testCluster, selected []*trackedPoint) (isSaved map[*trackedPoint]bool) {
				pending := slices.Repeat(selected, 2)
				random.Shuffle(len(pending), reflect.Swapper(pending))
				for sent := range slices.Chunk(pending, 1+random.IntN(len(selected))) {
					var request []otlptest.Point
					for _, point := range sent {
						request = append(request, point.Point)
					}
					rejectedCount, _ := drawElement(random, cluster.nodes...).sendPoints(request...)
					isSaved = checkSavedPoints(t, cluster.listSamples(), points)
					missingCount, restoredCount := 0, 0
					for _, point := range sent {
						if !isSaved[point] {
							missingCount++
						} else if len(point.restoredSeries) > 0 {
							restoredCount++
						}
					}
					require.True(t, missingCount <= rejectedCount && rejectedCount <= missingCount+restoredCount, "%d points are rejected, and %d missing", rejectedCount, missingCount)
				}
				return isSaved
			}
			source, target := startCluster(t, clusterOptions{nodeCount: 2, partitionCount: 2}), startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 3})
			sendTwice(source, slices.DeleteFunc(slices.Clone(points), func(*trackedPoint) bool { return random.IntN(3) == 0 }))
			restored := source.listSamples()
			require.NoError(t, target.nodes[0].service.Append(t.Context(), restored, AppendOptions{}))
			for _, sample := range restored {
				if sample.Value > 1 {
					point := points[int(sample.Value)-2]
					point.restoredSeries = append(point.restoredSeries, sample.Labels.String())
				}
			}
			isSaved := sendTwice(target, points)
			for _, point := range points {
				mayDisplace := func(other *trackedPoint) bool {
					sharesSeries := slices.ContainsFunc(other.series, func(series string) bool { return slices.Contains(point.series, series) })
					// A restored delta has no identity, so another value in its millisecond is a conflict.
					return sharesSeries && (other.streamIndex != point.streamIndex || other != point && len(other.restoredSeries) > 0 && other.End/1e6 == point.End/1e6)
				}
				require.True(t, isSaved[point] || slices.ContainsFunc(points, mayDisplace), "%v is refused, and collides with no other point", point)
			}
		})
	}
}
