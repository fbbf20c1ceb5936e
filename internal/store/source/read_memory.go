package source

import (
	"panedb/internal/budget"
	"panedb/internal/errid"
)

// ErrMemoryLimit reports a series whose native histograms in the range of a read do not fit the node's memory.
var ErrMemoryLimit = errid.Define("query-memory-limit", errid.Limit)

const (
	// unreservedHistogramBytes is within the buffers that each worker is allowed.
	unreservedHistogramBytes = 4 << 20
	// DecodedHistogramOverhead is what a decoded histogram takes beyond its encoding.
	DecodedHistogramOverhead = 256
)

// HistogramMemory reserves the memory of the native histograms of the series that a scan is at.
// The zero value has no limit.
type histogramMemory struct {
	Account     *budget.Account
	Budget      *budget.Budget
	reservation *budget.Reservation
	seriesBytes int64
}

func (m *histogramMemory) AddBytes(size int) error {
	m.seriesBytes += int64(size)
	if m.Account == nil || m.seriesBytes <= unreservedHistogramBytes {
		return nil
	}
	if m.reservation == nil {
		m.reservation = m.Account.NewReservation()
	}
	err := m.reservation.Grow(max(m.seriesBytes-m.reservation.GetBytes(), 0))
	// A retry cannot help a series that would not fit a mostly idle node.
	if limit := m.Budget.GetLimit(); err != nil && m.seriesBytes > limit/4 {
		return ErrMemoryLimit.Errorf("the native histograms of one series do not fit the node's memory budget of %d bytes (--memory-limit); select a shorter time range", limit)
	}
	return err
}

func (m *histogramMemory) Release() {
	if m.reservation != nil {
		m.reservation.Close()
	}
	*m = histogramMemory{}
}

func SumLengths(histograms [][]byte) (size int) {
	for _, encoded := range histograms {
		size += len(encoded)
	}
	return size
}
