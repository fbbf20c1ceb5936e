package fanout

import (
	"cmp"
	"context"
	"encoding/binary"
	"math"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/operator"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// SeriesSample is a uniform sample of some series.
type SeriesSample struct {
	Series []labels.Labels
	// TotalCount estimates how many there are. It is exact if the sample has them all.
	TotalCount float64
	// OldestTime is a lower bound of the timestamps in the partitions of Series.
	OldestTime int64
}

// sampledSeries is a series and its pseudorandom rank. A sample is those of the lowest ranks.
type sampledSeries struct {
	rank   uint64
	labels labels.Labels
	// oldestTime is that of the partition.
	oldestTime int64
}

var sampledSeriesQuery = rawQuery[sampledSeries]{
	method: "summary.sample", gather: gatherSampledSeries,
	compare: func(a, b sampledSeries) int { return cmp.Compare(a.rank, b.rank) },
	size:    func(series sampledSeries) int { return getLabelsSize(series.labels) },
	encode: func(encoder *wire.Encoder, series sampledSeries) {
		encoder.Uint64(series.rank)
		cell.EncodeLabels(encoder, series.labels)
		encoder.Varint(series.oldestTime)
	},
	decode: func(decoder *wire.Decoder) sampledSeries {
		return sampledSeries{decoder.Uint64(), cell.DecodeLabels(decoder), decoder.Varint()}
	},
}

// SampleSeries returns up to selection.Limit of the selected series. It reads only the index.
func (s *Service) SampleSeries(ctx context.Context, epoch topology.Epoch, selection Selection) (SeriesSample, error) {
	// Every node would send a whole sample, so with many nodes a small one first bounds the ranks.
	const pilotSize, minPilotNodes = 64, 4
	request, cluster := rawRequest{Selection: selection, epoch: epoch, maxRank: math.MaxUint64}, s.config.View.Map()
	if cluster != nil && s.peers.countNodes() >= minPilotNodes && selection.Limit > pilotSize && compiler.UnitePinnedValues(selection.MatcherSets, cluster.PartitionLabel) == nil {
		pilot := request
		pilot.Limit, pilot.maxRank = pilotSize, pilotMaxRank
		small, err := s.gatherSample(ctx, pilot)
		if err != nil {
			return SeriesSample{}, err
		}
		request.maxRank /= uint64(max(small.TotalCount/float64(2*selection.Limit), 1))
	}
	return s.gatherSample(ctx, request)
}

// pilotMaxRank marks a request for ranks without labels.
const pilotMaxRank = math.MaxUint64 - 1

func (s *Service) gatherSample(ctx context.Context, request rawRequest) (sample SeriesSample, err error) {
	items, err := sampledSeriesQuery.run(ctx, s, request)
	sample.OldestTime = request.MinTime
	for _, item := range items {
		sample.Series, sample.OldestTime = append(sample.Series, item.labels), min(sample.OldestTime, item.oldestTime)
	}
	sample.TotalCount = float64(len(items))
	if len(items) == request.Limit {
		sample.TotalCount = max(sample.TotalCount, float64(len(items)-1)*math.MaxUint64/float64(items[len(items)-1].rank))
	}
	return sample, err
}

func gatherSampledSeries(partition operator.Partition, request rawRequest, collected *collector[sampledSeries]) error {
	ids := partition.Reader.Select(request.MatcherSets[0], request.MinTime, request.MaxTime)
	// Labels are read only for the series that can be in the sample.
	maxRank := request.maxRank
	if len(ids) > 2*request.Limit {
		maxRank = min(maxRank, math.MaxUint64/uint64(len(ids))*uint64(2*request.Limit))
	}
	var key [8]byte
	oldestTime := partition.Reader.GetOldestTime()
	for _, id := range ids {
		binary.LittleEndian.PutUint64(key[:], id^uint64(partition.ID)<<40)
		series := sampledSeries{rank: xxh3.Hash(key[:]), oldestTime: oldestTime}
		if series.rank > maxRank || collected.isPastLimit(series) {
			continue
		}
		if request.maxRank != pilotMaxRank {
			series.labels = partition.Reader.Labels(id)
		}
		if !collected.add(series) {
			break
		}
	}
	// A compaction copies the whole sample, to let isPastLimit skip more series.
	if len(collected.items) > request.Limit+request.Limit/2 {
		collected.compact()
	}
	return nil
}
