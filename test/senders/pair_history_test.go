package senders

import (
	"fmt"
	"math"
	"net/http"
	"net/url"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"panedb/internal/ingest"
	"panedb/test/harness"
)

var staleMarker = math.Float64frombits(value.StaleNaN)

// pairHistory writes the series load{instance=NAME} of a subtest. Its times are seconds from start.
type pairHistory struct {
	t       *testing.T
	nodeURL string
	start   int64
}

func (h pairHistory) send(replicaName, version string, sample float64, times ...int64) {
	series := prompb.TimeSeries{Labels: []prompb.Label{
		{Name: "__name__", Value: "load"}, {Name: "instance", Value: h.t.Name()}, {Name: "prometheus_replica", Value: replicaName}, {Name: "version", Value: version},
	}}
	for _, seconds := range times {
		series.Samples = append(series.Samples, prompb.Sample{Timestamp: h.start + 1000*seconds, Value: sample})
	}
	body, err := (&prompb.WriteRequest{Timeseries: []prompb.TimeSeries{series}}).Marshal()
	require.NoError(h.t, err)
	reply := harness.SendUntilAvailable(h.t, http.MethodPost, h.nodeURL+ingest.RemoteWritePath, string(snappy.Encode(nil, body)))
	require.Equal(h.t, http.StatusNoContent, reply.Status, reply.Body)
}

// evaluate returns 0 for an empty result. format has a verb for the selector.
func (h pairHistory) evaluate(format string, seconds int64) float64 {
	return harness.Query(h.t, h.nodeURL, fmt.Sprintf(format, fmt.Sprintf("load{instance=%q}", h.t.Name())), h.start+1000*seconds)["{}"]
}

func (h pairHistory) countSeries(seconds int64) int { return int(h.evaluate("count(%s)", seconds)) }

// countSteps returns the number of panes through seconds at whose end there is a series.
func (h pairHistory) countSteps(seconds int64) int {
	end := harness.FormatTime(h.start + 1000*seconds)
	var data struct{ Result []struct{ Values []any } }
	harness.GetData(h.t, h.nodeURL, "/api/v1/query_range", url.Values{
		"query": {fmt.Sprintf("sum(load{instance=%q})", h.t.Name())}, "start": {harness.FormatTime(h.start)}, "end": {end}, "step": {"15"}, "min_watermark": {end},
	}, &data)
	require.Len(h.t, data.Result, 1)
	return len(data.Result[0].Values)
}

func TestHistoryOfAPair(t *testing.T) {
	t.Parallel()
	nodeURL := harness.StartCluster(t, 1, map[string]any{"partitions": 1, "placement": "maintain-all"}).URLs()[0]
	now := time.Now().Add(-15 * time.Second).Truncate(15 * time.Second).UnixMilli()
	harness.Import(t, nodeURL, fmt.Sprintf("heartbeat 1 %d\n", now))
	harness.Query(t, nodeURL, "heartbeat", now)
	for name, check := range map[string]func(*testing.T, pairHistory){
		"takeover with irregular timestamps": func(t *testing.T, h pairHistory) {
			h.send("a", "", 1, 0, 12, 24, 36)
			h.send("b", "", 1, 0, 12, 24, 36, 53, 72)
			require.EqualValues(t, 6, h.evaluate("sum(count_over_time(%s[5m]))", 72))
		},
		"failed scrape beside a stalled replica": func(t *testing.T, h pairHistory) {
			h.send("a", "", 1, 0, 15, 30, 45)
			h.send("b", "", 1, 7, 22, 37, 52)
			h.send("a", "", 1, 60, 75)
			h.send("a", "", staleMarker, 90)
			for range 3 {
				require.Equal(t, 6, h.countSteps(150), "a stalled replica equals a dead one")
			}
			h.send("b", "", 1, 67, 82, 97, 112, 127, 142)
			require.Equal(t, 11, h.countSteps(150))
			require.Equal(t, 1, h.countSeries(93))
		},
		"backlog behind a later marker of its replica": func(t *testing.T, h pairHistory) {
			h.send("a", "", 1, 0, 15, 30, 45)
			h.send("b", "", 1, 7, 22, 37, 52)
			h.send("a", "", 1, 60, 75)
			h.send("a", "", staleMarker, 90)
			h.send("a", "", 1, 105, 120, 135)
			require.Zero(t, h.countSeries(93))
			h.send("b", "", staleMarker, 157)
			h.send("b", "", 1, 67, 82, 97, 112, 127, 142)
			require.Equal(t, []int{1, 0}, []int{h.countSeries(93), h.countSeries(160)})
		},
		"label change between the scrapes": func(t *testing.T, h pairHistory) {
			h.send("a", "1", 1, -245, -65, 115)
			h.send("b", "1", 1, -68, 112, 292)
			h.send("a", "1", staleMarker, 295)
			h.send("a", "2", 1, 295)
			require.Equal(t, 2, h.countSeries(295), "it equals a change in the relabeling of one replica")
			h.send("b", "1", staleMarker, 472)
			require.Equal(t, 1, h.countSeries(295))
		},
		"label change before the first scrape of a replica": func(t *testing.T, h pairHistory) {
			h.send("a", "1", 1, 0)
			h.send("b", "2", 1, 3)
			h.send("a", "1", staleMarker, 15)
			require.Equal(t, []int{1, 2, 1}, []int{h.countSeries(2), h.countSeries(10), h.countSeries(15)})
		},
		"label that only one replica sees": func(t *testing.T, h pairHistory) {
			h.send("a", "1", 1, -240, -120, 0)
			h.send("b", "1", 1, -230, -110, 10, 130)
			h.send("a", "1", staleMarker, 120)
			h.send("a", "2", 1, 120)
			h.send("a", "2", staleMarker, 240)
			require.Equal(t, []int{1, 2, 1}, []int{h.countSeries(119), h.countSeries(135), h.countSeries(240)})
		},
	} {
		// A parallel subtest would wait for other tests, while its oldest samples leave the lateness window.
		t.Run(name, func(t *testing.T) {
			check(t, pairHistory{t, nodeURL, now - 300_000})
		})
	}
}
