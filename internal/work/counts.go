package work

import (
	"time"

	"panedb/internal/wire"
)

// Kind is one unit of work.
type Kind uint8

// The kinds of work.
const (
	// IndexSearches counts selectors applied to the index of one partition.
	IndexSearches Kind = iota
	// OperatorCalls counts the fixed part of running an operator on a set of series, weighted by operator.
	OperatorCalls
	// SeriesBound counts series whose labels were matched, grouped or joined.
	SeriesBound
	// SeriesScanned counts series whose samples were located.
	SeriesScanned
	// BatchesScanned counts the sets of scanned series that share their timestamps.
	BatchesScanned
	// SamplesDecoded counts values and timestamps read from heads and blocks.
	SamplesDecoded
	// SamplesAggregated counts the samples that window functions read, weighted by function.
	SamplesAggregated
	// SeriesSteps counts points that an operator computed, weighted by operator.
	SeriesSteps
	// GroupsCreated counts rows of tables, each with its labels.
	GroupsCreated
	// CellsMerged counts cells that were merged, copied or finalized.
	CellsMerged
	// BytesSent counts bytes encoded for a peer or a client.
	BytesSent
	// Calls counts requests to peers.
	Calls
	kindCount
)

// kinds has the name of each Kind, and the CPU time of one unit on the reference machine:
// one thread of a Zen 5 core whose other thread is busy (journal/counted-work.md).
var kinds = [kindCount]struct {
	name        string
	nanoseconds float64
}{
	IndexSearches:     {"indexSearches", 120_000},
	OperatorCalls:     {"operatorCalls", 1000},
	SeriesBound:       {"seriesBound", 400},
	SeriesScanned:     {"seriesScanned", 110},
	BatchesScanned:    {"batchesScanned", 2100},
	SamplesDecoded:    {"samplesDecoded", 0.9},
	SamplesAggregated: {"samplesAggregated", 2.5},
	SeriesSteps:       {"seriesSteps", 1.7},
	GroupsCreated:     {"groupsCreated", 60},
	CellsMerged:       {"cellsMerged", 10},
	BytesSent:         {"bytesSent", 2},
	Calls:             {"calls", 40_000},
}

// Counts is an amount of work, indexed by Kind.
type Counts [kindCount]int64

// Add adds other to c.
func (c *Counts) Add(other Counts) {
	for kind, count := range other {
		c[kind] += count
	}
}

// Scale returns c times factor, such as one request's share of a common scan.
func (c Counts) Scale(factor float64) Counts {
	for kind, count := range c {
		c[kind] = int64(float64(count) * factor)
	}
	return c
}

// GetCost returns the CPU time of the work on the reference machine. It does not
// depend on load.
func (c Counts) GetCost() time.Duration {
	var nanoseconds float64
	for kind, count := range c {
		nanoseconds += float64(count) * kinds[kind].nanoseconds
	}
	return time.Duration(nanoseconds)
}

// ToMap returns the counts by the names of their kinds.
func (c Counts) ToMap() map[string]int64 {
	byName := make(map[string]int64, len(c))
	for kind, count := range c {
		byName[kinds[kind].name] = count
	}
	return byName
}

// GetSecondsByKind returns the terms of GetCost, in seconds, by the names of their kinds.
func (c Counts) GetSecondsByKind() map[string]float64 {
	byName := make(map[string]float64, len(c))
	for kind, count := range c {
		byName[kinds[kind].name] = float64(count) * kinds[kind].nanoseconds / 1e9
	}
	return byName
}

// Encode appends c to a message.
func (c Counts) Encode(encoder *wire.Encoder) {
	for _, count := range c {
		encoder.Varint(count)
	}
}

// DecodeCounts reads the result of Counts.Encode.
func DecodeCounts(decoder *wire.Decoder) (c Counts) {
	for kind := range c {
		c[kind] = decoder.Varint()
	}
	return c
}
