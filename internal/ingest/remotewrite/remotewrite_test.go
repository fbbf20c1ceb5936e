package remotewrite

import (
	"maps"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/metadata"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"pgregory.net/rapid"

	"panedb/internal/ingest/batch"
	"panedb/internal/ingest/batch/batchtest"
	"panedb/internal/ingest/protofield"
	"panedb/internal/topology"
)

func marshalMessage(t require.TestingT, message interface{ Marshal() ([]byte, error) }) []byte {
	body, err := message.Marshal()
	require.NoError(t, err)
	return body
}

func drawText(t *rapid.T) string {
	return rapid.OneOf(
		rapid.SampledFrom([]string{"", "__name__", "instance", "instanc", "instance_", "instance_id", "a", "a\x00", "le", "job", "Z", "größe"}),
		rapid.StringN(0, 6, -1),
		// Lengths around the limits of a name prefix, a short copy, and varints of one and two bytes.
		rapid.Map(rapid.OneOf(rapid.IntRange(7, 34), rapid.IntRange(105, 135), rapid.IntRange(16_370, 16_390)), func(length int) string { return strings.Repeat("x", length) }),
	).Draw(t, "text")
}

func drawSeries(t *rapid.T) prompb.TimeSeries {
	var series prompb.TimeSeries
	pairs := rapid.MapOfN(rapid.Custom(drawText), rapid.Custom(drawText), 0, 40).Draw(t, "labels")
	delete(pairs, "")
	for _, name := range slices.Sorted(maps.Keys(pairs)) {
		series.Labels = append(series.Labels, prompb.Label{Name: name, Value: pairs[name]})
	}
	if rapid.Bool().Draw(t, "shuffle") {
		series.Labels = rapid.Permutation(series.Labels).Draw(t, "order")
	}
	timestamps := rapid.Int64Max(batchtest.Now)
	for range rapid.IntRange(0, 3).Draw(t, "sampleCount") {
		// prompb omits a negative zero, so TestNegativeZero covers that value.
		bits := rapid.OneOf(rapid.Uint64(), rapid.Just(value.StaleNaN)).Filter(func(bits uint64) bool { return bits != 1<<63 })
		series.Samples = append(series.Samples,
			prompb.Sample{Value: math.Float64frombits(bits.Draw(t, "bits")), Timestamp: timestamps.Draw(t, "timestamp")})
	}
	switch seed := rapid.Int64Range(0, 99).Draw(t, "histogram"); seed % 8 {
	case 1:
		series.Histograms = append(series.Histograms, prompb.FromIntHistogram(seed, tsdbutil.GenerateTestHistogram(seed)))
	case 2:
		series.Histograms = append(series.Histograms, prompb.FromFloatHistogram(seed, tsdbutil.GenerateTestGaugeFloatHistogram(seed)))
	case 3:
		series.Histograms = append(series.Histograms, prompb.FromIntHistogram(seed, tsdbutil.GenerateTestCustomBucketsHistogram(seed)))
	case 4:
		series.Exemplars = []prompb.Exemplar{{Labels: []prompb.Label{{Name: "trace", Value: "1"}}, Value: 1}}
	}
	return series
}

func formatSeries(list []prompb.TimeSeries) []string {
	var lines []string
	for _, series := range list {
		set := series.ToLabels(new(labels.ScratchBuilder), nil)
		for _, sample := range series.Samples {
			lines = append(lines, batchtest.FormatSample(set, sample.Timestamp, sample.Value, nil))
		}
		for _, sample := range series.Histograms {
			lines = append(lines, batchtest.FormatSample(set, sample.Timestamp, 0, sample.ToFloatHistogram()))
		}
	}
	return lines
}

func convertToV2(list []prompb.TimeSeries) *writev2.Request {
	symbols, request := writev2.NewSymbolTable(), &writev2.Request{}
	for _, series := range list {
		var converted writev2.TimeSeries
		for _, label := range series.Labels {
			converted.LabelsRefs = append(converted.LabelsRefs, symbols.Symbolize(label.Name), symbols.Symbolize(label.Value))
		}
		for _, sample := range series.Samples {
			converted.Samples = append(converted.Samples, writev2.Sample{Value: sample.Value, Timestamp: sample.Timestamp, StartTimestamp: sample.Timestamp % 2})
		}
		for _, sample := range series.Histograms {
			if sample.IsFloatHistogram() {
				converted.Histograms = append(converted.Histograms, writev2.FromFloatHistogram(1, sample.Timestamp, sample.ToFloatHistogram()))
			} else {
				converted.Histograms = append(converted.Histograms, writev2.FromIntHistogram(1, sample.Timestamp, sample.ToIntHistogram()))
			}
		}
		for range series.Exemplars {
			converted.Exemplars = append(converted.Exemplars, writev2.Exemplar{Value: 1})
		}
		request.Timeseries = append(request.Timeseries, converted)
	}
	request.Symbols = symbols.Symbols()
	return request
}

func decodeRows(t require.TestingT, decode func(*batch.Batch) error, body []byte) []string {
	output := batchtest.NewBatch(body)
	require.NoError(t, decode(output))
	require.NoError(t, output.Refusals.Err())
	return batchtest.FormatRows(output)
}

func TestDecodersAgreeWithPrompb(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		list := rapid.SliceOfN(rapid.Custom(drawSeries), 0, 20).Draw(t, "series")
		expected := formatSeries(list)
		require.Equal(t, expected, decodeRows(t, DecodeV1, marshalMessage(t, &prompb.WriteRequest{Timeseries: list})))
		require.Equal(t, expected, decodeRows(t, DecodeV2, marshalMessage(t, convertToV2(list))))
	})
}

// reencodeMessage shuffles the fields of message, adds unknown ones and pads
// lengths. It descends depth levels into fields 1 and 2.
func reencodeMessage(t *rapid.T, message []byte, depth int) []byte {
	var fields [][]byte
	for reader := (protofield.Reader{Rest: message}); len(reader.Rest) > 0; {
		field := reader.Rest
		require.True(t, reader.ReadField())
		field = field[:len(field)-len(reader.Rest)]
		if reader.Tag&7 == protofield.BytesType {
			content := reader.Bytes
			if depth > 0 && reader.Tag>>3 <= 2 {
				content = reencodeMessage(t, content, depth-1)
			}
			field = protowire.AppendVarint(protowire.AppendVarint(nil, reader.Tag), uint64(len(content)))
			if rapid.IntRange(0, 7).Draw(t, "pad") == 7 {
				field[len(field)-1] |= 0x80
				field = append(field, 0)
			}
			field = append(field, content...)
		}
		fields = append(fields, field)
	}
	if rapid.IntRange(0, 3).Draw(t, "shuffle") == 3 {
		fields = append(fields, protowire.AppendFixed32(protowire.AppendTag(nil, 99, protowire.Fixed32Type), 7))
		fields = rapid.Permutation(fields).Draw(t, "fields")
	}
	return slices.Concat(fields...)
}

func TestV1AcceptsAnyProtobufEncoding(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		list := rapid.SliceOfN(rapid.Custom(drawSeries), 1, 5).Draw(t, "series")
		body := reencodeMessage(t, marshalMessage(t, &prompb.WriteRequest{Timeseries: list}), 2)
		require.ElementsMatch(t, formatSeries(list), decodeRows(t, DecodeV1, body))
	})
}

func appendField(message []byte, tag uint64, content []byte) []byte {
	return protowire.AppendBytes(protowire.AppendVarint(message, tag), content)
}

func TestLongAndShortPartitionLabels(t *testing.T) {
	for _, partitionLabel := range []string{"pod", "kubernetes_node"} {
		cluster := topology.NewStaticMap([]string{"node-1"}, 1000, 1)
		cluster.PartitionLabel = partitionLabel
		set := labels.FromStrings("__name__", "m", "instance", "a", "kubernetes_node", "b", "kubernetes_zone", "c", "pod", "d", "pod_ip", "e")
		list := []prompb.TimeSeries{{Labels: prompb.FromLabels(set, nil), Samples: []prompb.Sample{{Value: 1}}}}
		var output batch.Batch
		output.Reset(cluster, batchtest.Now, nil)
		// Without spare capacity, the last series takes the scanner's general path.
		output.Buffer = slices.Clip(marshalMessage(t, &prompb.WriteRequest{Timeseries: slices.Repeat(list, 5)}))
		require.NoError(t, DecodeV1(&output))
		require.Len(t, output.Rows, 5)
		for _, row := range output.Rows {
			require.Equal(t, cluster.PartitionOfInstance([]byte(set.Get(partitionLabel))), row.Partition)
		}
	}
}

func TestNegativeZero(t *testing.T) {
	series := marshalMessage(t, &prompb.TimeSeries{Labels: []prompb.Label{{Name: "__name__", Value: "m"}}})
	series = appendField(series, v1SampleTag, protowire.AppendFixed64([]byte{byte(sampleValueTag)}, 1<<63))
	require.Equal(t, []string{batchtest.FormatSample(labels.FromStrings("__name__", "m"), 0, math.Copysign(0, -1), nil)},
		decodeRows(t, DecodeV1, appendField(nil, v1SeriesTag, series)))
}

func TestV2AcceptsUnpackedReferencesAndLateSymbols(t *testing.T) {
	series := []byte{byte(v2UnpackedLabelsTag), 1, byte(v2UnpackedLabelsTag), 2}
	series = appendField(series, v2SampleTag, marshalMessage(t, &writev2.Sample{Value: 3, Timestamp: 4}))
	body := append(appendField(nil, v2SeriesTag, series), marshalMessage(t, &writev2.Request{Symbols: []string{"", "__name__", "m"}})...)
	require.Equal(t, []string{batchtest.FormatSample(labels.FromStrings("__name__", "m"), 4, 3, nil)}, decodeRows(t, DecodeV2, body))
}

func TestMetadata(t *testing.T) {
	expected := []batch.Metadata{{Family: "latency", Metadata: metadata.Metadata{Type: model.MetricTypeHistogram, Help: "Latency.", Unit: "seconds"}}}
	output := batchtest.NewBatch(marshalMessage(t, &prompb.WriteRequest{Metadata: []prompb.MetricMetadata{
		{MetricFamilyName: "latency", Type: prompb.MetricMetadata_HISTOGRAM, Help: "Latency.", Unit: "seconds"},
		{MetricFamilyName: "undescribed"},
	}}))
	require.NoError(t, DecodeV1(output))
	require.Equal(t, expected, output.Metadata)

	series := writev2.TimeSeries{LabelsRefs: []uint32{1, 2}, Metadata: writev2.Metadata{Type: writev2.Metadata_METRIC_TYPE_HISTOGRAM, HelpRef: 3, UnitRef: 4}}
	output = batchtest.NewBatch(marshalMessage(t, &writev2.Request{
		Symbols: []string{"", "__name__", "latency_bucket", "Latency.", "seconds"}, Timeseries: []writev2.TimeSeries{series, series},
	}))
	require.NoError(t, DecodeV2(output))
	require.Equal(t, expected, output.Metadata)
}

var exampleSeries = []prompb.TimeSeries{
	{Labels: []prompb.Label{{Name: "__name__", Value: "m"}, {Name: "instance", Value: "a"}}, Samples: []prompb.Sample{{Value: 1, Timestamp: 2}}},
	{Labels: []prompb.Label{{Name: "instance", Value: "b"}, {Name: "__name__", Value: "m"}}, Samples: []prompb.Sample{{Value: 1}, {Timestamp: 2}}},
}

func TestMalformedRequests(t *testing.T) {
	version1, version2 := marshalMessage(t, &prompb.WriteRequest{Timeseries: exampleSeries}), marshalMessage(t, convertToV2(exampleSeries))
	encodeSeries := func(series writev2.TimeSeries) []byte {
		return marshalMessage(t, &writev2.Request{Symbols: []string{"", "__name__"}, Timeseries: []writev2.TimeSeries{series}})
	}
	for _, test := range []struct {
		decode        func(*batch.Batch) error
		body          []byte
		expectedError string
	}{
		{DecodeV1, version1[:len(version1)-1], "unexpected EOF"},
		{DecodeV2, version2[:len(version2)-1], "unexpected EOF"},
		{DecodeV1, version2, "it is a 2.0 message"},
		{DecodeV2, version1, "it is a 1.0 message"},
		{DecodeV2, encodeSeries(writev2.TimeSeries{LabelsRefs: []uint32{1}}), "odd length"},
		{DecodeV2, encodeSeries(writev2.TimeSeries{LabelsRefs: []uint32{1, 2}}), "labels_refs refers to symbol 2"},
		{DecodeV2, encodeSeries(writev2.TimeSeries{LabelsRefs: []uint32{1, 1}, Metadata: writev2.Metadata{HelpRef: 9}}), "metadata refers to symbol 9"},
	} {
		err := test.decode(batchtest.NewBatch(test.body))
		require.ErrorIs(t, err, batch.ErrMalformedRequest)
		require.ErrorContains(t, err, test.expectedError)
	}
}

func TestV2ChargesExpandedSymbols(t *testing.T) {
	request := writev2.Request{Symbols: []string{"", "__name__", strings.Repeat("x", 1<<20)}}
	for range 100_000 {
		request.Timeseries = append(request.Timeseries, writev2.TimeSeries{LabelsRefs: []uint32{1, 2}})
	}
	output := batchtest.NewBatch(marshalMessage(t, &request))
	require.ErrorIs(t, DecodeV2(output), batch.ErrRequestTooLarge)
	require.Less(t, len(output.Buffer), 70<<20)
}

func TestV1DoesNotAllocate(t *testing.T) {
	body := marshalMessage(t, &prompb.WriteRequest{Timeseries: slices.Repeat(exampleSeries, 100)})
	var output batch.Batch
	require.Zero(t, testing.AllocsPerRun(10, func() {
		output.Reset(batchtest.Cluster, batchtest.Now, nil)
		output.Buffer = append(output.Buffer, body...)
		if err := DecodeV1(&output); err != nil {
			t.Fatal(err)
		}
	}))
	require.Len(t, output.Rows, 300)
}

func fuzzDecoder(f *testing.F, decode func(*batch.Batch) error, encode func([]prompb.TimeSeries) []byte) {
	f.Add(encode(exampleSeries))
	f.Add(encode([]prompb.TimeSeries{{Labels: exampleSeries[0].Labels, Histograms: []prompb.Histogram{
		prompb.FromIntHistogram(1, tsdbutil.GenerateTestHistogram(1)),
		prompb.FromFloatHistogram(2, &histogram.FloatHistogram{Schema: 9, PositiveSpans: []histogram.Span{{Length: 1}}, PositiveBuckets: []float64{1}}),
	}}}))
	f.Fuzz(func(t *testing.T, body []byte) {
		if output := batchtest.NewBatch(body); decode(output) == nil {
			require.NoError(t, batchtest.CheckIdentities(output))
		}
	})
}

func FuzzDecodeV1(f *testing.F) {
	fuzzDecoder(f, DecodeV1, func(list []prompb.TimeSeries) []byte {
		return marshalMessage(f, &prompb.WriteRequest{Timeseries: list})
	})
}

func FuzzDecodeV2(f *testing.F) {
	fuzzDecoder(f, DecodeV2, func(list []prompb.TimeSeries) []byte { return marshalMessage(f, convertToV2(list)) })
}
