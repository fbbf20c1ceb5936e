package store

import (
	"math/rand/v2"
	"runtime"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// This file compares three layouts of head values, stripped of timestamps and checks.
const (
	layoutHosts, layoutSeriesPerHost = 4 * 940, 500
	layoutSeries                     = layoutHosts * layoutSeriesPerHost
	layoutScrapes                    = 14
)

// layoutMetricWidths holds the series per host of each metric: 4 wide and 196 narrow.
var layoutMetricWidths = func() []int {
	widths := []int{120, 64, 80, 40}
	for range 196 {
		widths = append(widths, 1)
	}
	return widths
}()

// valueLayout keeps sample k of a row at values[row*rowStride + offsets[k]].
type valueLayout struct {
	rows      []uint64 // by series ID; nil if the row is the ID
	counts    []uint64 // by row
	values    []uint64
	rowStride uint64
	offsets   [layoutScrapes]uint64
}

func allocateHuge(b *testing.B, count int) []uint64 {
	memory, err := unix.Mmap(-1, 0, 8*count, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	require.NoError(b, err)
	_ = unix.Madvise(memory, 14)
	clear(memory)
	b.Cleanup(func() { _ = unix.Munmap(memory) })
	return unsafe.Slice((*uint64)(unsafe.Pointer(&memory[0])), count)
}

func newValueLayout(b *testing.B, name string) *valueLayout {
	l := &valueLayout{counts: allocateHuge(b, layoutSeries), values: allocateHuge(b, 16*layoutSeries), rowStride: 1}
	for k := range uint64(layoutScrapes) {
		l.offsets[k] = k * (layoutSeries + 8)
		if name == "chunks" {
			l.rowStride, l.offsets[k] = 8, k/7*8*layoutSeries+k%7
		}
	}
	if name == "columns_by_metric" {
		l.rows = allocateHuge(b, layoutSeries)
		row, first := uint64(0), 0
		for _, width := range layoutMetricWidths {
			for _, id := range listMetricIDs(first, width) {
				l.rows[id] = row
				row++
			}
			first += width
		}
	}
	return l
}

func listMetricIDs(first, width int) (ids []uint64) {
	for host := range layoutHosts {
		for index := range width {
			ids = append(ids, uint64(host*layoutSeriesPerHost+first+index))
		}
	}
	return ids
}

func (l *valueLayout) findRows(ids []uint64, rows *[64]uint64) []uint64 {
	for index, id := range ids {
		if rows[index] = id; l.rows != nil {
			rows[index] = l.rows[id]
		}
	}
	return rows[:len(ids)]
}

func (l *valueLayout) appendBatch(ids []uint64) {
	var buffer [64]uint64
	for ; len(ids) > 0; ids = ids[min(64, len(ids)):] {
		rows, sum := l.findRows(ids[:min(64, len(ids))], &buffer), uint64(0)
		for _, row := range rows {
			sum += l.counts[row]
		}
		for _, row := range rows {
			sum += l.values[row*l.rowStride+l.offsets[l.counts[row]]]
		}
		for _, row := range rows {
			l.values[row*l.rowStride+l.offsets[l.counts[row]]] = sum
			l.counts[row]++
		}
	}
}

func (l *valueLayout) scan(ids []uint64) {
	var buffer [64]uint64
	var output [layoutScrapes]uint64
	for ; len(ids) > 0; ids = ids[min(64, len(ids)):] {
		rows, sum := l.findRows(ids[:min(64, len(ids))], &buffer), uint64(0)
		for k := 0; k < layoutScrapes; k += 1 + 6*int(l.rowStride/8) {
			for _, row := range rows {
				sum += l.values[row*l.rowStride+l.offsets[k]]
			}
		}
		for _, row := range rows {
			for k := range l.counts[row] {
				output[k] = l.values[row*l.rowStride+l.offsets[k]]
			}
			sum += output[1]
		}
		runtime.KeepAlive(sum)
	}
}

func BenchmarkHeadLayouts(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 2))
	var scrapes, strided [][]uint64
	hostOrder := random.Perm(layoutHosts)
	for start := 0; start < layoutHosts; start += 4 {
		shards := make([][]uint64, 50)
		for _, host := range hostOrder[start : start+4] {
			var scrape []uint64
			for index := range layoutSeriesPerHost {
				id, shard := uint64(host*layoutSeriesPerHost+index), random.IntN(50)
				scrape, shards[shard] = append(scrape, id), append(shards[shard], id)
			}
			scrapes = append(scrapes, scrape)
		}
		strided = append(strided, shards...)
	}
	// The shards of a scrape arrive seconds apart, so they do not share the cache.
	random.Shuffle(len(strided), func(i, j int) { strided[i], strided[j] = strided[j], strided[i] })
	for _, name := range []string{"columns_by_metric", "columns_by_host", "chunks"} {
		b.Run(name, func(b *testing.B) {
			layout := newValueLayout(b, name)
			for style, batches := range map[string][][]uint64{"scrape": scrapes, "strided": strided} {
				clear(layout.counts)
				b.ReportMetric(float64(measureCPU(style, func() {
					for range layoutScrapes {
						for _, batch := range batches {
							layout.appendBatch(batch)
						}
					}
				}))/(layoutScrapes*layoutSeries), style+"-ns/sample")
			}
			elapsed, counts, first := map[bool]time.Duration{}, map[bool]int{}, 0
			evicting := make([]byte, 64<<20)
			for _, width := range layoutMetricWidths[:24] {
				ids := listMetricIDs(first, width)
				for index := 0; index < len(evicting); index += 64 {
					evicting[index]++
				}
				elapsed[width > 1] += measureCPU("scan", func() { layout.scan(ids) })
				counts[width > 1] += len(ids)
				first += width
			}
			b.ReportMetric(float64(elapsed[true])/float64(counts[true]), "wide-ns/series")
			b.ReportMetric(float64(elapsed[false])/float64(counts[false]), "narrow-ns/series")
		})
	}
}
