package ingest

import (
	"cmp"
	"context"
	"math"
	"slices"
	"unsafe"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"panedb/internal/replica"
	"panedb/internal/store"
	"panedb/internal/tenant"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// The messages of recentSeriesMethod, which needs topology.ClusterVersion7:
//
//	request  = version:byte tenant partition firstID count (matchers timestamp:varint minSeriesCount)*
//	response = version:byte count (selectionIndex seriesID labels count (timestamp:varint state:byte)*)*
const recentSeriesMethod = "ingest.recent-series"

// A request has up to maxRecentSelections, and its response the first maxRecentSeries of their series.
const maxRecentSelections, maxRecentSeries = 256, 1024

// maxRecentSamples of a series, on each side of the timestamp of its selection, are in a response.
const maxRecentSamples = 128

// recentSelection selects the series with samples within a lookback of timestamp, or none if they are under minSeriesCount.
type recentSelection struct {
	matchers       []*labels.Matcher
	timestamp      int64
	minSeriesCount int
}

// sampleState is what the end of a series depends on.
type sampleState byte

const (
	// stateEnded is a stale marker, or no sample.
	stateEnded sampleState = iota
	stateZero
	stateNonzero
)

type recentSample struct {
	timestamp int64
	state     sampleState
}

type recentSeries struct {
	selectionIndex int
	id             store.SeriesID
	labels         labels.Labels
	samples        []recentSample
}

// getStateAt returns what a query at timestamp finds.
func (s *recentSeries) getStateAt(timestamp int64) sampleState {
	if count, _ := s.searchSamples(timestamp + 1); count > 0 && s.samples[count-1].timestamp > timestamp-topology.LookbackDelta {
		return s.samples[count-1].state
	}
	return stateEnded
}

// canEndAt reports whether a stale marker at timestamp would end the series.
func (s *recentSeries) canEndAt(timestamp int64) bool {
	_, hasSample := s.searchSamples(timestamp)
	return !hasSample && s.getStateAt(timestamp) != stateEnded
}

// searchSamples returns the index of the first one from timestamp on.
func (s *recentSeries) searchSamples(timestamp int64) (index int, isEqual bool) {
	return slices.BinarySearchFunc(s.samples, timestamp, func(sample recentSample, target int64) int { return cmp.Compare(sample.timestamp, target) })
}

// findSampleAfter returns the index of the first one with state after timestamp, or -1.
func (s *recentSeries) findSampleAfter(timestamp int64, state sampleState) int {
	for index, _ := s.searchSamples(timestamp + 1); index < len(s.samples); index++ {
		if s.samples[index].state == state {
			return index
		}
	}
	return -1
}

func (s *recentSeries) hasValueAt(timestamp int64) bool {
	index, hasSample := s.searchSamples(timestamp)
	return hasSample && s.samples[index].state != stateEnded
}

func (s *recentSeries) estimateBytes() int {
	return int(unsafe.Sizeof(*s)) + int(s.labels.ByteSize()) + len(s.samples)*int(unsafe.Sizeof(recentSample{}))
}

// readRecentSeries passes visit the pages of the selected series of one partition. They have every acknowledged sample, whatever the epoch.
func (s *Service) readRecentSeries(ctx context.Context, id topology.PartitionID, selections []recentSelection, visit func([]recentSeries) error) error {
	for first, firstID := 0, store.SeriesID(0); first < len(selections); {
		sent := selections[first:min(first+maxRecentSelections, len(selections))]
		page, err := s.fetchRecentSeries(ctx, id, sent, firstID)
		if err != nil {
			return ErrUnavailable.Errorf("the samples are saved, but partition %d did not list the series that they end; sending them again is safe: %v", id, err)
		}
		for index := range page {
			page[index].selectionIndex += first
		}
		if first, firstID = first+len(sent), 0; len(page) == maxRecentSeries {
			first, firstID = page[len(page)-1].selectionIndex, page[len(page)-1].id+1
		}
		if err := visit(page); err != nil {
			return err
		}
	}
	return nil
}

func (s *Service) fetchRecentSeries(ctx context.Context, id topology.PartitionID, selections []recentSelection, firstID store.SeriesID) (page []recentSeries, err error) {
	encoder := wire.Encoder{Bytes: []byte{peerVersion}}
	getTenant(ctx).Encode(&encoder)
	encoder.Uvarint(uint64(id))
	encoder.Uvarint(firstID)
	wire.EncodeList(&encoder, selections, func(encoder *wire.Encoder, selection recentSelection) {
		encoder.Matchers(selection.matchers)
		encoder.Varint(selection.timestamp)
		encoder.Uvarint(uint64(selection.minSeriesCount))
	})
	err = s.callReplicas(ctx, id, recentSeriesMethod, encoder.Bytes, func(decoder *wire.Decoder) {
		page = wire.DecodeList(decoder, func(decoder *wire.Decoder) recentSeries {
			series := recentSeries{selectionIndex: int(min(decoder.Uvarint(), uint64(len(selections)-1))), id: decoder.Uvarint(), labels: decoder.Labels()}
			series.samples = wire.DecodeList(decoder, func(decoder *wire.Decoder) recentSample {
				return recentSample{decoder.Varint(), sampleState(decoder.Byte())}
			})
			return series
		})
	})
	return page, err
}

func (s *Service) handlePeerRecentSeries(ctx context.Context, request []byte) ([]byte, error) {
	decoder := wire.NewDecoder(request)
	decoder.Version(recentSeriesMethod, peerVersion)
	owner, id, firstID := tenant.Decode(decoder), topology.PartitionID(decoder.Uvarint()), decoder.Uvarint()
	selections := wire.DecodeList(decoder, func(decoder *wire.Decoder) recentSelection {
		return recentSelection{decoder.Matchers(), decoder.Varint(), int(min(decoder.Uvarint(), math.MaxInt32))}
	})
	if err := decoder.Finish(); err != nil {
		return nil, err
	}
	if _, err := s.config.Host.ReadIndex(ctx, replica.PartitionGroup(id)); err != nil {
		return nil, err
	}
	reader, err := s.config.Partitions.OpenCurrentReader(id, owner)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	page, err := listRecentSeries(reader, selections, firstID)
	encoder := wire.Encoder{Bytes: []byte{peerVersion}}
	wire.EncodeList(&encoder, page, func(encoder *wire.Encoder, series recentSeries) {
		encoder.Uvarint(uint64(series.selectionIndex))
		encoder.Uvarint(series.id)
		encoder.Labels(series.labels)
		wire.EncodeList(encoder, series.samples, func(encoder *wire.Encoder, sample recentSample) {
			encoder.Varint(sample.timestamp)
			encoder.Byte(byte(sample.state))
		})
	})
	return encoder.Bytes, err
}

// listRecentSeries skips the series of the first selection before firstID.
func listRecentSeries(reader *store.Reader, selections []recentSelection, firstID store.SeriesID) (page []recentSeries, err error) {
	for selectionIndex := 0; selectionIndex < len(selections) && len(page) < maxRecentSeries; selectionIndex, firstID = selectionIndex+1, 0 {
		selection := &selections[selectionIndex]
		minTime, maxTime := selection.timestamp-topology.LookbackDelta, selection.timestamp+topology.LookbackDelta
		ids, err := reader.SelectExact(selection.matchers, minTime, maxTime)
		if err != nil {
			return nil, err
		} else if len(ids) < selection.minSeriesCount {
			continue
		}
		first, _ := slices.BinarySearch(ids, firstID)
		start := len(page)
		ids = ids[first:min(first+maxRecentSeries-start, len(ids))]
		for _, id := range ids {
			page = append(page, recentSeries{selectionIndex: selectionIndex, id: id, labels: reader.Labels(id)})
		}
		if err := reader.Scan(ids, minTime, maxTime, func(index int, samples *store.Samples) {
			page[start+index].samples = describeSamples(samples, selection.timestamp)
		}); err != nil {
			return nil, err
		}
	}
	return page, reader.Err()
}

func describeSamples(samples *store.Samples, middleTime int64) []recentSample {
	middle, _ := slices.BinarySearch(samples.Timestamps, middleTime)
	first := max(middle-maxRecentSamples, 0)
	described := make([]recentSample, min(middle+maxRecentSamples, len(samples.Timestamps))-first)
	for index := range described {
		number := samples.Values[first+index]
		if samples.Histograms != nil && samples.Histograms[first+index] != nil {
			number = samples.Histograms[first+index].Sum
		}
		if described[index].timestamp = samples.Timestamps[first+index]; number == 0 {
			described[index].state = stateZero
		} else if !value.IsStaleNaN(number) {
			described[index].state = stateNonzero
		}
	}
	return described
}
