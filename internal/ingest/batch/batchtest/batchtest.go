// Package batchtest creates and prints batches for the tests of the decoders.
package batchtest

import (
	"bytes"
	"fmt"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/ingest/batch"
	"panedb/internal/serieskey"
	"panedb/internal/topology"
)

// Now is the arrival time of every batch of this package.
const Now int64 = 1_800_000_000_000

// Cluster is the map of every batch of this package.
var Cluster = topology.NewStaticMap([]string{"node-1"}, topology.DefaultPartitionCount, 1)

// MemoryLimit is a batch.Reserver that admits this many bytes.
type MemoryLimit int64

// Reserve implements batch.Reserver.
func (m *MemoryLimit) Reserve(size int64) error {
	*m -= MemoryLimit(size)
	if *m < 0 {
		return batch.ErrRequestTooLarge.Errorf("over the test's memory limit")
	}
	return nil
}

// NewBatch returns a batch with a copy of body and 64 MiB of memory.
func NewBatch(body []byte) *batch.Batch {
	output, limit := new(batch.Batch), MemoryLimit(64<<20)
	output.Reset(Cluster, Now, &limit)
	// As in a reused buffer, the spare capacity holds valid labels of another request.
	output.Buffer = slices.Concat(body, bytes.Repeat(serieskey.AppendLabel(nil, "~", "stale"), 32))[:len(body)]
	return output
}

// FormatSample prints what a row for this sample must hold. sample is nil for a float.
func FormatSample(set labels.Labels, timestamp int64, value float64, sample *histogram.FloatHistogram) string {
	key := serieskey.Append(nil, set)
	return formatFields(key, serieskey.Sum(key), Cluster.PartitionOfLabels(set), timestamp, value, sample)
}

// FormatRows prints each row of a batch as FormatSample does.
func FormatRows(input *batch.Batch) []string {
	var lines []string
	for index := range input.Rows {
		row := &input.Rows[index]
		lines = append(lines, formatFields(input.GetKey(row), row.Hash, row.Partition, row.Timestamp, row.Value, input.GetHistogram(row)))
	}
	return lines
}

func formatFields(
	key []byte, hash serieskey.Hash, partition topology.PartitionID, timestamp int64, value float64, sample *histogram.FloatHistogram,
) string {
	line := fmt.Sprintf("%s key=%x hash=%x partition=%d at %d: ", DecodeKey(key), key, hash, partition, timestamp)
	if sample != nil {
		return line + fmt.Sprintf("%+v", *sample)
	}
	return line + fmt.Sprintf("%g bits=%x", value, math.Float64bits(value))
}

// CheckIdentities returns an error unless every row with valid labels has the
// canonical key, hash and partition of those labels.
func CheckIdentities(input *batch.Batch) error {
	limits := batch.LabelLimits{MaxLabels: math.MaxInt, MaxLabelNameBytes: math.MaxInt, MaxLabelValueBytes: math.MaxInt}
	for index, actual := range FormatRows(input) {
		row := &input.Rows[index]
		if _, err := limits.ValidateKey(input.GetKey(row)); err != nil {
			continue
		}
		sorted := labels.FromMap(DecodeKey(input.GetKey(row)).Map())
		if expected := FormatSample(sorted, row.Timestamp, row.Value, input.GetHistogram(row)); actual != expected {
			return fmt.Errorf("row %d is %s, expected %s", index, actual, expected)
		}
	}
	return nil
}

// DecodeKey returns the labels of a series key, in their encoded order.
func DecodeKey(key []byte) labels.Labels {
	var builder labels.ScratchBuilder
	for name, value, rest, ok := serieskey.Next(key); ok; name, value, rest, ok = serieskey.Next(rest) {
		builder.Add(string(name), string(value))
	}
	return builder.Labels()
}
