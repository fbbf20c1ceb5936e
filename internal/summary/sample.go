package summary

import (
	"cmp"
	"context"
	"encoding/binary"
	"math"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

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
		encoder.Labels(series.labels)
	},
	decode: func(decoder *wire.Decoder) sampledSeries { return sampledSeries{decoder.Uint64(), decoder.Labels()} },
}

// SampleSeries returns up to selection.Limit of the selected series. It reads only the index.
func (s *Service) SampleSeries(ctx context.Context, epoch topology.Epoch, selection Selection) (sample SeriesSample, err error) {
	items, err := sampledSeriesQuery.run(ctx, s, rawRequest{Selection: selection, epoch: epoch})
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
	maxRank := uint64(math.MaxUint64)
	if len(ids) > 2*request.Limit {
		maxRank = maxRank / uint64(len(ids)) * uint64(2*request.Limit)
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
