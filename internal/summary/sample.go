package summary

import (
	"cmp"
	"context"
	"encoding/binary"
	"math"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"panedb/internal/cell"
	"panedb/internal/operator"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// SeriesSample is a uniform sample of some series.
type SeriesSample struct {
	Series []labels.Labels
	// TotalCount estimates how many there are. It is exact if the sample has them all.
	TotalCount float64
}

// sampledSeries is a series and its pseudorandom rank. A sample is those of the lowest ranks.
type sampledSeries struct {
	rank   uint64
	labels labels.Labels
}

var sampledSeriesQuery = rawQuery[sampledSeries]{
	method: "summary.sample", gather: gatherSampledSeries,
	compare: func(a, b sampledSeries) int { return cmp.Compare(a.rank, b.rank) },
	size:    func(series sampledSeries) int { return getLabelsSize(series.labels) },
	encode: func(encoder *wire.Encoder, series sampledSeries) {
		encoder.Uint64(series.rank)
		cell.EncodeLabels(encoder, series.labels)
	},
	decode: func(decoder *wire.Decoder) sampledSeries {
		return sampledSeries{decoder.Uint64(), cell.DecodeLabels(decoder)}
	},
}

// SampleSeries returns up to selection.Limit of the selected series. It reads only the index.
func (s *Service) SampleSeries(ctx context.Context, epoch topology.Epoch, selection Selection) (sample SeriesSample, err error) {
	request := rawRequest{Selection: selection, epoch: epoch, maxRank: math.MaxUint64}
	// Every node would send a whole sample, so with many nodes a small one first bounds the ranks.
	const pilotSize, minPilotNodes = 64, 4
	if s.peers.countNodes() >= minPilotNodes && selection.Limit > pilotSize {
		pilot := selection
		pilot.Limit = pilotSize
		small, err := s.SampleSeries(ctx, epoch, pilot)
		if err != nil {
			return sample, err
		}
		request.maxRank /= uint64(max(small.TotalCount/float64(2*selection.Limit), 1))
	}
	items, err := sampledSeriesQuery.run(ctx, s, request)
	for _, item := range items {
		sample.Series = append(sample.Series, item.labels)
	}
	sample.TotalCount = float64(len(items))
	if len(items) == selection.Limit {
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
	for _, id := range ids {
		binary.LittleEndian.PutUint64(key[:], uint64(id)^uint64(partition.ID)<<40)
		if rank := xxh3.Hash(key[:]); rank <= maxRank && !collected.isPastLimit(sampledSeries{rank: rank}) && !collected.add(sampledSeries{rank, partition.Reader.Labels(id)}) {
			break
		}
	}
	collected.compact()
	return nil
}
