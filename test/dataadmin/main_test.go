// Package dataadmin tests the administration of stored samples on node processes: import, deletion, restore and retention.
package dataadmin

import (
	"encoding/json"
	"fmt"
	"net/url"
	"testing"
	"time"

	"panedb/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

const (
	minute = int64(60_000)
	hour   = 60 * minute
	day    = 24 * hour
)

// fleet generates history. Every host has a counter that rises by 1 a second, and
// noisy gauges whose pod label changes every podLifetime.
type fleet struct {
	hostCount, gaugesPerHost int
	interval, podLifetime    int64
	// start is the first timestamp and next the first that is not yet written.
	start, next int64
}

// startBeforeNow makes the history start at a whole hour at least age ago.
func (f *fleet) startBeforeNow(age int64) *fleet {
	f.start = (time.Now().UnixMilli() - age) / hour * hour
	f.next = f.start
	return f
}

func (f *fleet) getSeriesCount() int { return f.hostCount * (1 + f.gaugesPerHost) }

// write sends the scrapes of the next duration in time order.
func (f *fleet) write(t *testing.T, nodeURL string, duration int64) {
	var text []byte
	for end := f.next + duration; f.next < end; f.next += f.interval {
		for host := range f.hostCount {
			text = fmt.Appendf(text, "uptime_seconds_total{instance=\"h%d\"} %d %d\n", host, (f.next-f.start)/1000, f.next)
			pod := (f.next + int64(host)*f.podLifetime/int64(f.hostCount)) / f.podLifetime
			for gauge := range f.gaugesPerHost {
				noise := uint64(f.next+int64(host*f.gaugesPerHost+gauge)) * 0x9e3779b97f4a7c15
				text = fmt.Appendf(text, "load{instance=\"h%d\",pod=\"p%d\",n=\"%d\"} 0.%04d %d\n", host, pod, gauge, (noise^noise>>29)*0xbf58476d1ce4e5b9>>51, f.next)
			}
		}
		if len(text) > 1<<20 || f.next+f.interval >= end {
			harness.Import(t, nodeURL, string(text))
			text = text[:0]
		}
	}
}

// getSettledTime returns a scrape time that the watermark reaches without waiting for more samples.
func (f *fleet) getSettledTime() int64 { return f.next - 30*minute }

// queryRange returns the `data` of a range query.
func queryRange(t *testing.T, nodeURL, expression string, start, end, step int64) json.RawMessage {
	var data json.RawMessage
	harness.GetData(t, nodeURL, "/api/v1/query_range", url.Values{
		"query": {expression}, "start": {harness.FormatTime(start)}, "end": {harness.FormatTime(end)},
		"step": {harness.FormatTime(step)}, "min_watermark": {harness.FormatTime(end)},
	}, &data)
	return data
}
