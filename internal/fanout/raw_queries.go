package fanout

import (
	"context"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/cell"
	"panedb/internal/operator"
	"panedb/internal/store"
	"panedb/internal/tenant"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// ReadSamples returns the selected series that have samples, in label order.
func (s *Service) ReadSamples(ctx context.Context, epoch topology.Epoch, selection Selection) ([]Series, error) {
	return samplesQuery.run(ctx, s, rawRequest{Selection: selection, epoch: epoch})
}

// ListSeries returns the sorted label sets of the selected series.
func (s *Service) ListSeries(ctx context.Context, epoch topology.Epoch, selection Selection) ([]labels.Labels, error) {
	return seriesQuery.run(ctx, s, rawRequest{Selection: selection, epoch: epoch})
}

// ListLabelNames returns the sorted label names of the selected series.
func (s *Service) ListLabelNames(ctx context.Context, epoch topology.Epoch, selection Selection) ([]string, error) {
	return labelsQuery.run(ctx, s, rawRequest{Selection: selection, epoch: epoch})
}

// ListLabelValues returns the sorted values of one label in the selected series.
func (s *Service) ListLabelValues(ctx context.Context, epoch topology.Epoch, name string, selection Selection) ([]string, error) {
	if name == "" {
		return nil, nil
	}
	return labelsQuery.run(ctx, s, rawRequest{Selection: selection, epoch: epoch, labelName: name})
}

var samplesQuery = rawQuery[Series]{
	method: "summary.samples", gather: gatherSamples, size: Series.MeasureBytes, encode: encodeSeries, decode: decodeSeries,
	compare: func(a, b Series) int { return labels.Compare(a.Labels, b.Labels) },
}

var seriesQuery = rawQuery[labels.Labels]{
	method: "summary.series", gather: gatherSeries, size: getLabelsSize, encode: cell.EncodeLabels, decode: cell.DecodeLabels,
	compare: labels.Compare,
}

// labelsQuery lists the values of a label or, with no label name, the names.
var labelsQuery = rawQuery[string]{
	method: "summary.labels", gather: gatherLabels, encode: (*wire.Encoder).Text, decode: (*wire.Decoder).Text,
	compare: strings.Compare, size: func(text string) int { return 16 + len(text) },
}

// maxKnownTexts bounds the set that lets a partition skip the texts of earlier ones.
const maxKnownTexts = 100_000

func gatherLabels(partition operator.Partition, request rawRequest, collected *collector[string]) (err error) {
	reader := partition.Reader
	for _, matchers := range request.MatcherSets {
		if len(request.knownTexts) > maxKnownTexts {
			clear(request.knownTexts)
		}
		var texts []string
		if request.labelName == "" {
			texts, err = reader.LabelNames(matchers, request.MinTime, request.MaxTime, request.knownTexts)
		} else {
			texts, err = reader.LabelValues(request.labelName, matchers, request.MinTime, request.MaxTime, request.knownTexts)
		}
		if err != nil {
			return err
		}
		for _, text := range texts {
			if !collected.add(text) {
				return nil
			}
		}
	}
	return nil
}

func gatherSeries(partition operator.Partition, request rawRequest, collected *collector[labels.Labels]) error {
	reader := partition.Reader
	for _, matchers := range request.MatcherSets {
		ids, err := reader.SelectExact(matchers, request.MinTime, request.MaxTime)
		if err != nil {
			return err
		}
		for _, id := range ids {
			if !collected.add(reader.Labels(id)) {
				return nil
			}
		}
	}
	return nil
}

func gatherSamples(partition operator.Partition, request rawRequest, collected *collector[Series]) error {
	reader := partition.Reader
	// A scan cannot be interrupted, so each covers a bounded number of series.
	const seriesPerScan = 256
	var ids []store.SeriesID
	for _, matchers := range request.MatcherSets {
		ids = append(ids, reader.Select(matchers, request.MinTime, request.MaxTime)...)
	}
	slices.Sort(ids)
	isAccepting := true
	for chunk := range slices.Chunk(slices.Compact(ids), seriesPerScan) {
		err := reader.ScanWindows(chunk, request.MinTime, request.MaxTime, request.Stride, func(index int, samples *store.Samples) {
			isAccepting = isAccepting && collected.add(Series{
				Labels: reader.Labels(chunk[index]), Timestamps: slices.Clone(samples.Timestamps),
				Values: slices.Clone(samples.Values), Histograms: slices.Clone(samples.Histograms),
			})
		})
		if err != nil || !isAccepting {
			return err
		}
	}
	return nil
}

func getLabelsSize(set labels.Labels) int { return 16 + int(set.ByteSize()) }

// MeasureBytes returns the memory of the series.
func (s Series) MeasureBytes() int {
	const headerBytes = 72
	size := headerBytes + getLabelsSize(s.Labels) + 16*len(s.Timestamps) + 8*len(s.Histograms)
	for _, value := range s.Histograms {
		if value != nil {
			size += value.Size()
		}
	}
	return size
}

// encodeSeries appends one series.
//
//	series = labels uvarint(n) n*varint(timestamp delta) n*float64 histograms
func encodeSeries(encoder *wire.Encoder, series Series) {
	cell.EncodeLabels(encoder, series.Labels)
	encoder.Count(len(series.Timestamps))
	var previous int64
	for _, timestamp := range series.Timestamps {
		encoder.Varint(timestamp - previous)
		previous = timestamp
	}
	encoder.Float64s(series.Values)
	encodeHistograms(encoder, series.Histograms)
}

func decodeSeries(decoder *wire.Decoder) Series {
	series := Series{Labels: cell.DecodeLabels(decoder), Timestamps: make([]int64, decoder.Count())}
	var timestamp int64
	for i := range series.Timestamps {
		timestamp += decoder.Varint()
		series.Timestamps[i] = timestamp
	}
	series.Values = make([]float64, len(series.Timestamps))
	decoder.Float64s(series.Values)
	series.Histograms = decodeHistograms(decoder, len(series.Timestamps))
	return series
}

// Selection identifies raw series: those that match any of the matcher sets,
// or all series if there are no sets, within an inclusive time range.
type Selection struct {
	Tenant           tenant.ID
	MatcherSets      [][]*labels.Matcher
	MinTime, MaxTime int64
	// Stride allows ReadSamples to omit the samples between its windows.
	Stride store.Stride
	// Limit, if positive, keeps only that many results, the first in sort order.
	Limit int
	// MaxBytes limits the memory of the read (--query-max-memory). The default is DefaultMaxBytes.
	MaxBytes int64
	// IsForRules admits the read ahead of dashboards.
	IsForRules bool
	// HiddenDeletionID, unless it is 0, omits the samples that the pending deletions through that ID have selected. It needs topology.ClusterVersion7.
	HiddenDeletionID uint64
}

// Series holds the raw samples of one series, stale markers included.
type Series struct {
	Labels     labels.Labels
	Timestamps []int64
	Values     []float64
	// Histograms is nil, or parallel to Timestamps with nil for a float sample.
	Histograms []*histogram.FloatHistogram
}
