// Package batch holds the decoded form of one write request, whatever its wire
// format: a flat, pointer-free list of samples, each with the hash and the
// partition of its series, and a count of the samples refused so far.
//
// A Batch is reused between requests, so decoding allocates nothing per float
// sample. Labels are not validated here. Only the key of a series that its
// partition does not know yet needs LabelLimits.ValidateKey, because a key
// that fails it is never stored.
package batch

import (
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/metadata"

	"panedb/internal/serieskey"
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

// MaxClockLead is how far ahead of the clock a timestamp may be, in milliseconds.
const MaxClockLead int64 = 600_000

// Memory charged for each element, including its copies on the way to the log.
const (
	rowBytes        = 128
	metadataBytes   = 128
	reservationStep = 64 << 10
)

// Series identifies the series of a sample.
type Series struct {
	Hash      serieskey.Hash
	Partition topology.PartitionID
	Sender    uint32 // hash of the replica labels that were removed, or 0
	key       Span
}

// Row is one sample.
type Row struct {
	Hash      serieskey.Hash
	Timestamp int64
	Value     float64
	Partition topology.PartitionID
	Sender    uint32
	// DiscardedLabels is a hash of the labels that SetLabels and RelabelRows have removed or overwritten, or 0.
	DiscardedLabels uint32
	key             Span
	histogramNumber uint32 // index into Batch.histograms plus 1; 0 for a float sample
}

// Metadata describes one metric family. Its strings may alias Batch.Buffer.
type Metadata struct {
	Family string
	metadata.Metadata
}

// DroppedCounts counts the parts of a request that are never stored. Their samples are.
type DroppedCounts struct{ Exemplars, StartTimestamps int }

// Reserver admits the memory of a request.
type Reserver interface {
	// Reserve adds size bytes to the reservation, or returns the reason why not.
	Reserve(size int64) error
}

// Batch is one decoded request. Call Reset before use.
type Batch struct {
	// Buffer starts with the request body. Keys that the body does not contain
	// verbatim are appended to it.
	Buffer   []byte
	Rows     []Row
	Metadata []Metadata
	Refusals Refusals
	Dropped  DroppedCounts
	// Now is the arrival time of the request, in Unix milliseconds.
	Now int64
	// ClockSpread, in milliseconds, is added to Now to decide whether a sample is too far ahead.
	ClockSpread int64
	// MaxHistogramBuckets, unless it is 0, bounds the buckets, the spans and the custom bounds of a native histogram.
	MaxHistogramBuckets int
	// PodHashes has, for the first rows, what RelabelRows omits from Row.DiscardedLabels for the time before topology.PodSwitchDocument.
	PodHashes []uint32
	// RewritesTypedBounds makes le="1" and quantile="1" become "1.0" in the lines of text that follow the type histogram or summary.
	RewritesTypedBounds bool
	// HasDefaultTimestamps is set if a sample took Now as its timestamp.
	HasDefaultTimestamps bool
	// SeriesMajor is set if consecutive rows belong to the same series.
	SeriesMajor bool
	// HasSenders is set once a replica label was removed, which may have changed the body in Buffer.
	HasSenders bool

	cluster         *topology.Map
	tenant          tenant.ID
	hasher          serieskey.TenantHasher
	histograms      []*histogram.FloatHistogram
	labels          []Label
	reserver        Reserver
	usedBytes       int64
	reservedBytes   int64
	err             error
	partitionPrefix uint64 // of the name of the partition label
	replicaLabels   []string
	hasStateKeys    bool // see RenameStateSeries
	// mayBeReplica is indexed by hashPrefix, and set for replicaLabels.
	mayBeReplica [1 << prefixHashBits]bool
	// Consecutive series mostly have one instance, which is then hashed once.
	lastInstance  []byte
	lastPartition topology.PartitionID
}

// Reset empties the batch and keeps its capacity. A nil reserver admits everything.
func (b *Batch) Reset(cluster *topology.Map, now int64, reserver Reserver) {
	clear(b.Metadata)
	*b = Batch{
		Buffer: b.Buffer[:0], Rows: b.Rows[:0], Metadata: b.Metadata[:0], labels: b.labels[:0], lastInstance: b.lastInstance[:0],
		Now: now, cluster: cluster, tenant: tenant.Anonymous, reserver: reserver,
	}
	if cluster != nil {
		b.partitionPrefix = GetNamePrefix(cluster.PartitionLabel)
	}
}

// SetTenant precedes the first series. It changes their hashes, but their keys stay those of the client.
// A key with tenant.Label thus finds no stored series, and ValidateKey refuses it.
func (b *Batch) SetTenant(id tenant.ID) {
	b.tenant, b.hasher = id, serieskey.NewTenantHasher([]byte(id.GetLabelValue()))
}

// GetTenant returns the argument of SetTenant, or tenant.Anonymous.
func (b *Batch) GetTenant() tenant.ID { return b.tenant }

// Err returns the error of the first failed Charge. From then on the batch is
// incomplete and must not be written.
func (b *Batch) Err() error { return b.err }

// Charge accounts for size more bytes and reports whether they are admitted.
func (b *Batch) Charge(size int) bool {
	b.usedBytes += int64(size)
	return b.usedBytes <= b.reservedBytes || b.extendReservation()
}

func (b *Batch) extendReservation() bool {
	size := b.usedBytes - b.reservedBytes + reservationStep
	if b.err == nil && b.usedBytes > math.MaxUint32 {
		b.err = ErrRequestTooLarge.Errorf("the decoded request is larger than 4 GiB; split it")
	}
	if b.err == nil && b.reserver != nil {
		b.err = b.reserver.Reserve(size)
	}
	if b.err != nil {
		return false
	}
	b.reservedBytes += size
	return true
}

// GetUsedBytes returns the sum of all charges.
func (b *Batch) GetUsedBytes() int64 { return b.usedBytes }

// Refund takes back a charge for memory that is no longer used. It stays reserved.
func (b *Batch) Refund(size int) { b.usedBytes -= int64(size) }

// Mark is the state of a batch that has no rows.
type Mark struct {
	bufferLength int
	usedBytes    int64
}

// MarkRows returns the argument of DiscardRows. It precedes the first row.
func (b *Batch) MarkRows() Mark {
	return Mark{len(b.Buffer), b.usedBytes - int64(len(b.Metadata)*metadataBytes)}
}

// DiscardRows removes all rows and their keys, so that later ones reuse their memory.
func (b *Batch) DiscardRows(mark Mark) {
	clear(b.histograms)
	b.Buffer, b.Rows, b.histograms = b.Buffer[:mark.bufferLength], b.Rows[:0], b.histograms[:0]
	b.usedBytes, b.SeriesMajor = mark.usedBytes+int64(len(b.Metadata)*metadataBytes), false
}

// Restart takes the MarkRows from before any decoding. It returns the batch to that state, but without a buffer and an error.
func (b *Batch) Restart(mark Mark) {
	b.Metadata, b.Refusals, b.Dropped, b.err = nil, Refusals{}, DroppedCounts{}, nil
	b.DiscardRows(Mark{usedBytes: mark.usedBytes})
	b.Buffer = nil
}

// PartitionLabel returns the name of the label that selects the partition.
func (b *Batch) PartitionLabel() string { return b.cluster.PartitionLabel }

// BindKey sets series to that whose canonical key is Buffer[offset:offset+length].
// instance is the value of its partition label, or empty.
func (b *Batch) BindKey(series *Series, offset, length int, instance []byte) {
	key := b.Buffer[offset : offset+length]
	series.Hash, series.key = b.hasher.SumKey(key), Span{uint32(offset), uint32(length)}
	b.hasStateKeys = b.hasStateKeys || isStateKey(key)
	if len(instance) == 0 {
		series.Partition = b.cluster.PartitionOfKey(key)
		return
	}
	b.selectInstance(instance)
	series.Partition = b.lastPartition
}

func (b *Batch) selectInstance(instance []byte) {
	if string(instance) != string(b.lastInstance) {
		b.lastInstance, b.lastPartition = append(b.lastInstance[:0], instance...), b.cluster.PartitionOfInstance(instance)
	}
}

// EstimateKeyBytes returns the size of the key of set, if its labels are under 128 bytes.
func EstimateKeyBytes(set labels.Labels) int {
	return int(set.ByteSize()) + shortLabelOverhead*set.Len()
}

// Grow reserves and allocates the memory of keys and rows that are about to be added.
func (b *Batch) Grow(keyBytes, rowCount int) {
	if size := keyBytes + rowCount*rowBytes; b.Charge(size) {
		b.Refund(size) // Each is charged when it is added.
		b.Buffer, b.Rows = slices.Grow(b.Buffer, keyBytes), slices.Grow(b.Rows, rowCount)
	}
}

// BindLabels returns the series of a sorted label set.
func (b *Batch) BindLabels(set labels.Labels) Series {
	if !b.Charge(EstimateKeyBytes(set)) {
		return Series{}
	}
	offset := len(b.Buffer)
	b.Buffer = serieskey.Append(b.Buffer, set)
	return b.bindLastKey(offset, serieskey.FindValue(b.Buffer[offset:], b.PartitionLabel()), slices.ContainsFunc(b.replicaLabels, set.Has))
}

// BindSortedLabels is BindLabels for a list that is sorted by name. It ignores labels with empty values.
func (b *Batch) BindSortedLabels(list []labels.Label) Series {
	size := 0
	for _, label := range list {
		size += len(label.Name) + len(label.Value) + 2 + shortLabelOverhead
	}
	if !b.Charge(size) {
		return Series{}
	}
	offset, hasReplicaLabel := len(b.Buffer), false
	var instance Span
	for _, label := range list {
		if label.Value == "" {
			continue
		}
		b.Buffer, hasReplicaLabel = serieskey.AppendLabel(b.Buffer, label.Name, label.Value), hasReplicaLabel || slices.Contains(b.replicaLabels, label.Name)
		if label.Name == b.PartitionLabel() {
			instance = Span{uint32(len(b.Buffer) - len(label.Value)), uint32(len(label.Value))}
		}
	}
	return b.bindLastKey(offset, instance.getBytes(b.Buffer), hasReplicaLabel)
}

// bindLastKey returns the series whose key is Buffer[offset:].
func (b *Batch) bindLastKey(offset int, instance []byte, hasReplicaLabel bool) (series Series) {
	if hasReplicaLabel {
		b.BindReplicaKey(&series, offset, len(b.Buffer)-offset, Span{Length: uint32(len(b.Buffer) - offset)}, instance)
	} else {
		b.BindKey(&series, offset, len(b.Buffer)-offset, instance)
	}
	return series
}

// AddFloat adds a float sample, or counts it as refused.
func (b *Batch) AddFloat(series *Series, timestamp int64, value float64) {
	b.addRow(series, timestamp, value, 0)
}

func (b *Batch) addRow(series *Series, timestamp int64, value float64, histogramNumber uint32) {
	if timestamp > b.Now+b.ClockSpread+MaxClockLead {
		b.refuseFutureSample(series, timestamp)
		return
	}
	if !b.Charge(rowBytes) {
		return
	}
	count := len(b.Rows)
	if count > 0 && b.Rows[count-1].Hash.Lo == series.Hash.Lo {
		b.SeriesMajor = true
	}
	// The fields are set one by one: copying a Row or a Hash that was just written
	// in smaller parts stalls the CPU's store forwarding.
	b.Rows = append(b.Rows, Row{})
	row := &b.Rows[count]
	row.Hash.Hi, row.Hash.Lo, row.Timestamp, row.Value = series.Hash.Hi, series.Hash.Lo, timestamp, value
	row.Partition, row.key.Offset, row.key.Length, row.histogramNumber = series.Partition, series.key.Offset, series.key.Length, histogramNumber
	row.Sender = series.Sender
}

func (b *Batch) refuseFutureSample(series *Series, timestamp int64) {
	if b.Refusals.Add(TooFarAhead, 1) {
		b.Refusals.SetExample(TooFarAhead, "%s; the server's clock reads %s",
			DescribeSample(series.key.getBytes(b.Buffer), timestamp), FormatTime(b.Now))
	}
}

// AddMetadata adds the description of a metric family, unless it is empty.
func (b *Batch) AddMetadata(family string, description metadata.Metadata) {
	if family != "" && !description.IsEmpty() && b.Charge(metadataBytes) {
		b.Metadata = append(b.Metadata, Metadata{Family: family, Metadata: description})
	}
}

// GetKey returns the key of the series of row. It aliases Buffer.
func (b *Batch) GetKey(row *Row) []byte { return row.key.getBytes(b.Buffer) }

// GetKeySize returns the length of the row's key.
func (r *Row) GetKeySize() int { return int(r.key.Length) }

// SetFloat makes the row a float sample.
func (r *Row) SetFloat(value float64) { r.Value, r.histogramNumber = value, 0 }

// GetHistogram returns the histogram of row, or nil for a float sample.
func (b *Batch) GetHistogram(row *Row) *histogram.FloatHistogram {
	if row.histogramNumber == 0 {
		return nil
	}
	return b.histograms[row.histogramNumber-1]
}

// HasHistograms reports whether any row may be a native histogram.
func (b *Batch) HasHistograms() bool { return len(b.histograms) > 0 }

// FormatTime formats Unix milliseconds for an error message.
func FormatTime(timestamp int64) string {
	return time.UnixMilli(timestamp).UTC().Format("2006-01-02T15:04:05.000Z")
}
