package ingest

import (
	"context"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/histogram"

	"panedb/internal/ingest/batch"
	"panedb/internal/partition"
	"panedb/internal/sliceutil"
	"panedb/internal/store"
	"panedb/internal/topology"
)

// A request is saved in segments, one after another, which bounds the size of
// peer messages and log entries.
const (
	maxSegmentRows  = 32 << 10
	maxSegmentBytes = 16 << 20 // of keys and histograms
)

// maxPooledBytes bounds the memory of a request or buffer that is reused. Its next
// user reserves only what it fills.
const maxPooledBytes = 8 << 20

// request is the state of one write on the node that received it. Its slices
// are reused through requestPool.
type request struct {
	service                                *Service
	cluster                                *topology.Map
	reservation                            reservation
	flags                                  store.Flags
	isRestore, mayInterleave, hasWholeRuns bool   // see partition.Samples
	keepsLabels                            bool   // see AppendOptions
	body                                   []byte // as it was sent, if compressed
	encoding                               string // of body
	batch                                  batch.Batch
	// pooledBuffer is the origin of batch.Buffer, or nil while the batch has none.
	pooledBuffer *[]byte
	// isRestorable is set if restoreBuffer can decompress body again.
	isRestorable bool
	isEvictable  bool
	evictedBytes int // length of the buffer before evictBuffer

	receivedAt        int64 // monotonic time at which the body had arrived
	hasIncompleteBody bool
	deliveries        deliveryRecord

	// ctx is that of the current attempt, and unanswered counts its shares that have no reply.
	ctx        context.Context
	unanswered sync.WaitGroup
	// keyMutex serializes the use of keys by the concurrent deliveries of an attempt.
	keyMutex sync.Mutex

	savedCounts

	isClockConfirmed bool

	deletionCounts DeletionCounts // see AppendOptions
	isOutdated     bool           // a partition has refused deletionCounts

	// deltaCounts counts the equal deltas of all parts; see distinguishDelta.
	deltaCounts map[uint64]uint32

	otlpColumns
	tenantState

	order []uint32 // indexes of batch.Rows, in the order in which they are saved
	// The current segment, ordered by partition. Each share holds a range of it.
	rowIndexes      []uint32
	columns         partition.Samples
	shares          []share
	partitionCursor []uint32
	postponement    postponement
}

type savedCounts struct {
	savedFloats, savedHistograms int
	deduplicatedCount            int // part of the saved counts
}

var requestPool = sync.Pool{New: func() any { return new(request) }}

func (s *Service) startRequest() (*request, error) {
	cluster := s.config.View.Map()
	if cluster == nil || len(cluster.Partitions) == 0 {
		return nil, ErrUnavailable.Errorf("this node has not joined a cluster yet")
	}
	r := requestPool.Get().(*request)
	r.service, r.cluster, r.reservation = s, cluster, reservation{memory: &s.memory}
	r.flags, r.savedCounts, r.tenantState = 0, savedCounts{}, tenantState{}
	r.hasIncompleteBody, r.keepsLabels, r.isRestore, r.mayInterleave, r.hasWholeRuns = false, false, false, false, false
	r.deletionCounts, r.isOutdated, r.deliveries = nil, false, deliveryRecord{}
	clockSpread, isClockConfirmed := s.config.GetClockSpread()
	r.batch.Reset(cluster, s.config.Now().UnixMilli(), &r.reservation)
	r.batch.ClockSpread, r.isClockConfirmed = clockSpread.Milliseconds(), isClockConfirmed
	return r, nil
}

func (r *request) release() {
	isReusable := r.reservation.sizeBytes <= maxPooledBytes
	r.releaseBuffer()
	r.reservation.release()
	if isReusable {
		clear(r.shares)
		r.service, r.cluster, r.ctx, r.reservation, r.deliveries = nil, nil, nil, reservation{}, deliveryRecord{}
		r.batch.Reset(nil, 0, nil)
		requestPool.Put(r)
	}
}

// saveSamples saves the rows of the batch, or counts them in its refusals. An
// error means that some are neither saved nor refused.
func (r *request) saveSamples(ctx context.Context) error {
	if !r.isClockConfirmed && (r.batch.HasDefaultTimestamps || r.batch.Refusals.Counts[batch.TooFarAhead] > 0) {
		return ErrUnavailable.Errorf("some samples have no timestamp or are ahead of this node's clock, which no coordinator has confirmed yet; sending them again is safe")
	}
	r.flags |= store.CreatesNoEmptySeries
	if r.cluster.ClusterVersion >= topology.ClusterVersion3 {
		r.flags |= partition.UsesVersion3
	}
	r.orderRows()
	r.removeDroppedRows()
	for remaining := r.order; len(remaining) > 0; {
		length := r.getSegmentLength(remaining)
		if err := r.saveSegment(ctx, remaining[:length]); err != nil {
			return err
		}
		remaining = remaining[length:]
	}
	return nil
}

// orderRows keeps the order of the request, which is usually scrape after
// scrape. If series come with several samples each, or there are several
// segments, it orders the rows by time, so that the store receives whole
// scrapes and a later segment cannot be too late because of an earlier one.
func (r *request) orderRows() {
	rows := r.batch.Rows
	r.order = sliceutil.Resize(r.order, len(rows))
	// An import cannot be too late, and its series seldom share timestamps.
	if r.flags&store.Imported != 0 || (!r.batch.SeriesMajor && len(rows) <= maxSegmentRows) {
		for index := range r.order {
			r.order[index] = uint32(index)
		}
		return
	}
	// A counting sort, which is stable: the first of two conflicting samples stays first.
	// Consecutive series mostly have the same timestamps, so the bucket of a row mostly follows that of the previous one.
	var timestamps []int64
	var cursors []uint32
	buckets, bucketByTimestamp, bucket := sliceutil.Resize(r.rowIndexes, len(rows)), map[int64]uint32{}, uint32(0)
	for index := range rows {
		timestamp, found := rows[index].Timestamp, true
		if bucket++; int(bucket) >= len(timestamps) || timestamps[bucket] != timestamp {
			bucket, found = bucketByTimestamp[timestamp]
		}
		if !found {
			bucket = uint32(len(timestamps))
			bucketByTimestamp[timestamp], timestamps, cursors = bucket, append(timestamps, timestamp), append(cursors, 0)
		}
		buckets[index] = bucket
		cursors[bucket]++
	}
	var offset uint32
	slices.Sort(timestamps)
	for _, timestamp := range timestamps {
		bucket = bucketByTimestamp[timestamp]
		cursors[bucket], offset = offset, offset+cursors[bucket]
	}
	for index, bucket := range buckets {
		r.order[cursors[bucket]] = uint32(index)
		cursors[bucket]++
	}
	r.rowIndexes = buckets
}

// getSegmentLength returns how many of the rows fit in one segment: at least one.
func (r *request) getSegmentLength(rowIndexes []uint32) int {
	rowIndexes = rowIndexes[:min(len(rowIndexes), maxSegmentRows)]
	if len(r.batch.Buffer) <= maxSegmentBytes && !r.batch.HasHistograms() && !r.batch.SeriesMajor {
		return len(rowIndexes)
	}
	size := 0
	for count, rowIndex := range rowIndexes {
		row := &r.batch.Rows[rowIndex]
		size += row.GetKeySize()
		if r.batch.GetHistogram(row) != nil {
			size += r.batch.GetHistogram(row).Size()
		}
		if size > maxSegmentBytes {
			return max(count, 1)
		}
	}
	return len(rowIndexes)
}

// splitSegment sets r.shares to one share for each partition of the rows.
func (r *request) splitSegment(rowIndexes []uint32) {
	rows, count := r.batch.Rows, len(rowIndexes)
	cursors := sliceutil.Resize(r.partitionCursor, len(r.cluster.Partitions))
	clear(cursors)
	for _, rowIndex := range rowIndexes {
		cursors[rows[rowIndex].Partition]++
	}
	columns := &r.columns
	r.partitionCursor, r.rowIndexes = cursors, sliceutil.Resize(r.rowIndexes, count)
	columns.Hashes = sliceutil.Resize(columns.Hashes, count)
	columns.Timestamps = sliceutil.Resize(columns.Timestamps, count)
	columns.Values = sliceutil.Resize(columns.Values, count)

	clear(r.shares)
	r.shares = r.shares[:0]
	var start uint32
	for id, length := range cursors {
		cursors[id] = start
		if end := start + length; length > 0 {
			r.shares = append(r.shares, share{
				partition: topology.PartitionID(id), rowIndexes: r.rowIndexes[start:end], condition: r.newCondition(topology.PartitionID(id)),
				samples: partition.Samples{
					MayInterleave: r.mayInterleave, HasWholeRuns: r.hasWholeRuns,
					Flags: r.flags, HasRepeats: r.batch.SeriesMajor, Hashes: columns.Hashes[start:end],
					Timestamps: columns.Timestamps[start:end], Values: columns.Values[start:end],
				},
			})
			start = end
		}
	}
	for _, rowIndex := range rowIndexes {
		row := &rows[rowIndex]
		position := cursors[row.Partition]
		cursors[row.Partition]++
		r.rowIndexes[position] = rowIndex
		columns.Hashes[position], columns.Timestamps[position], columns.Values[position] = row.Hash, row.Timestamp, row.Value
	}
	if r.batch.HasHistograms() {
		r.attachHistograms()
	}
	if r.batch.HasSenders {
		r.attachSenders()
	}
	if r.isRowRefused != nil {
		r.attachOTLPColumns()
	}
}

func (r *request) attachSenders() {
	r.columns.Senders = sliceutil.Resize(r.columns.Senders, len(r.rowIndexes))
	senders := r.columns.Senders
	for position, rowIndex := range r.rowIndexes {
		senders[position] = r.batch.Rows[rowIndex].Sender
	}
	for index := range r.shares {
		count := len(r.shares[index].rowIndexes)
		r.shares[index].samples.Senders, senders = senders[:count], senders[count:]
		r.shares[index].samples.IsRestore = r.isRestore
	}
}

func (r *request) attachHistograms() {
	for index := range r.shares {
		share := &r.shares[index]
		share.samples.Histograms = make([]*histogram.FloatHistogram, len(share.rowIndexes))
		for position, rowIndex := range share.rowIndexes {
			share.samples.Histograms[position] = r.batch.GetHistogram(&r.batch.Rows[rowIndex])
		}
	}
}
