package lifecycle

import (
	"errors"
	"flag"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/otel/exporters/otlp/otlpmetric/otlpmetrichttp"
	sdk "go.opentelemetry.io/otel/sdk/metric"

	"panedb/internal/ingest"
	"panedb/internal/ingest/otlp/otlptest"
	"panedb/internal/localcluster"
	"panedb/test/harness"
)

var labelSwitchDelay = flag.Duration("label-switch-delay", 5*time.Second, "the time from cluster version 3 to the new OTLP labels; a release has 11m")

// listCollidingStreams returns streams for each way in which the previous release separates or merges two.
func listCollidingStreams() (streams []otlptest.Stream) {
	type attributes = otlptest.Attributes
	pod := attributes{"service.namespace": "team", "service.name": "shop", "service.instance.id": "a", "k8s.pod.name": "a"}
	cache := otlptest.Scope{Name: "cache", Version: "1", Attributes: attributes{"tier": 1}}
	for _, stream := range []otlptest.Stream{
		{},
		{Resource: attributes{"service.namespace": "blue"}},
		{Resource: attributes{"service.name": "team/shop", "service.instance.id": "b"}, Scope: cache},
		{Resource: pod, Scope: cache},
		{Resource: pod, Scope: otlptest.Scope{Name: "cache", Version: "2", Attributes: cache.Attributes}},
		{Resource: pod, Scope: otlptest.Scope{Name: "database"}},
		{Resource: pod, Scope: cache, Attributes: attributes{"job": "mail", "instance": "a", "k8s.pod.name": "b", "code": 200, "empty": ""}},
	} {
		for name, kind := range map[string]otlptest.Kind{"level": otlptest.Gauge, "orders": otlptest.DeltaSum, "latency": otlptest.CumulativeHistogram} {
			stream.Name, stream.Kind = name, kind
			streams = append(streams, stream)
		}
	}
	return streams
}

// collidingStreamCount is that of each metric name.
const collidingStreamCount = 7

// otlpLoad sends each export to every running node, and again after the next one.
type otlpLoad struct {
	t          *testing.T
	timestamps []int64
	// countEvent adds 1 to a counter of OpenTelemetry's SDK, and exports it as a delta.
	countEvent func()
	eventCount int
}

func startOTLPLoad(t *testing.T, sdkURL string) *otlpLoad {
	exporter, err := otlpmetrichttp.New(t.Context(), otlpmetrichttp.WithEndpointURL(sdkURL+ingest.OTLPPath), otlpmetrichttp.WithTemporalitySelector(sdk.DeltaTemporalitySelector))
	require.NoError(t, err)
	provider := sdk.NewMeterProvider(sdk.WithReader(sdk.NewPeriodicReader(exporter, sdk.WithInterval(time.Hour), sdk.WithTimeout(harness.Timeout))))
	counter, err := provider.Meter("library").Int64Counter("events")
	require.NoError(t, err)
	load := &otlpLoad{t: t}
	load.countEvent = func() {
		load.eventCount++
		counter.Add(t.Context(), 1)
		require.NoError(t, provider.ForceFlush(t.Context()))
	}
	return load
}

func (l *otlpLoad) sendExport(nodeURL string, timestamp int64) {
	var points []otlptest.Point
	for _, stream := range listCollidingStreams() {
		points = append(points, stream.NewPoint(timestamp, 1))
	}
	for offset := range int64(3) { // These deltas end in one millisecond.
		points = append(points, otlptest.Point{Stream: otlptest.Stream{Name: "short", Kind: otlptest.DeltaSum}, Start: timestamp*1e6 + offset, End: timestamp*1e6 + offset + 1, Value: 1})
	}
	harness.Export(l.t, nodeURL, points...)
}

func (l *otlpLoad) sendNextExport(nodeURLs ...string) {
	time.Sleep(500 * time.Millisecond)
	l.timestamps = append(l.timestamps, time.Now().UnixMilli())
	for _, timestamp := range l.timestamps[max(len(l.timestamps)-2, 0):] {
		for index := range nodeURLs {
			l.sendExport(nodeURLs[(len(l.timestamps)+index)%len(nodeURLs)], timestamp)
		}
	}
}

func waitForSwitchTime(t *testing.T, member *localcluster.Node) (switchTime time.Time) {
	harness.WaitUntil(t, func() error {
		log, err := os.ReadFile(member.LogPath())
		match := regexp.MustCompile(`switch_time=(\S+)`).FindSubmatch(log)
		if match == nil {
			return errors.Join(err, errors.New("the log has no switch_time"))
		}
		switchTime, err = time.Parse(time.RFC3339, string(match[1]))
		return err
	})
	return switchTime
}

func TestOTLPPointsCountOnceThroughARollingUpgrade(t *testing.T) {
	if testing.Short() {
		t.Skip("builds two binaries")
	}
	t.Parallel()
	previous, next := buildRelease(t, previousRelease), buildWithFlags(t, fmt.Sprint("-X panedb/internal/ingest.labelSwitchDelay=", *labelSwitchDelay))
	cluster := harness.StartClusterOf(t, previous, 3, nil)
	nodeURLs := cluster.URLs()
	load := startOTLPLoad(t, nodeURLs[1])
	load.sendNextExport(nodeURLs...)
	for _, step := range []struct {
		index      int
		executable string
	}{{0, next}, {1, next}, {0, previous}, {2, next}, {0, next}} {
		load.countEvent()
		cluster.Nodes[step.index].Stop()
		load.sendNextExport(nodeURLs[(step.index+1)%3], nodeURLs[(step.index+2)%3])
		restartWith(t, cluster.Nodes[step.index], step.executable)
		harness.WaitReady(t, cluster)
		load.sendNextExport(nodeURLs...)
	}
	switchTime := waitForSwitchTime(t, cluster.Nodes[0]).UnixMilli()
	for load.timestamps[len(load.timestamps)-3] < switchTime {
		load.sendNextExport(nodeURLs...)
		load.countEvent()
	}
	for index, timestamp := range load.timestamps {
		load.sendExport(nodeURLs[index%3], timestamp)
	}
	load.verifyAnswers(nodeURLs[0], switchTime)
}

func (l *otlpLoad) verifyAnswers(nodeURL string, switchTime int64) {
	t, exportCount := l.t, len(l.timestamps)
	start, end := l.timestamps[0], l.timestamps[exportCount-1]+1000
	for expression, expected := range map[string]int{
		`sum(sum_over_time(level[1h]))`:        collidingStreamCount * exportCount,
		`sum(sum_over_time(orders[1h]))`:       collidingStreamCount * exportCount,
		`sum(sum_over_time(latency_sum[1h]))`:  collidingStreamCount * exportCount,
		`sum(sum_over_time(short[1h]))`:        3 * exportCount,
		`sum(sum_over_time(events_total[1h]))`: l.eventCount,
		// Each stream has had one series under both releases, and has a second one now.
		`count(count_over_time(orders[1h]))`:                                       2 * collidingStreamCount,
		`count(events_total{otel_scope_name="library", otel_temporality="delta"})`: 1,
	} {
		require.Equal(t, map[string]float64{"{}": float64(expected)}, harness.Query(t, nodeURL, expression, end), expression)
	}
	for expression, expected := range map[string]model.SampleValue{
		`sum(level)`: collidingStreamCount, `sum(latency_sum)`: collidingStreamCount, `sum(target_info{instance="a"})`: 1,
	} {
		var data struct{ Result model.Matrix }
		harness.GetData(t, nodeURL, "/api/v1/query_range", url.Values{"query": {expression}, "start": {harness.FormatTime(start)}, "end": {harness.FormatTime(end)}, "step": {"0.25"}}, &data)
		require.Len(t, data.Result[0].Values, int((end-start)/250+1), expression)
		for _, point := range data.Result[0].Values {
			require.Equal(t, expected, point.Value, "%s at %d ms after the switch", expression, int64(point.Timestamp)-switchTime)
		}
	}
	for _, timestamp := range []int64{start, switchTime - 1, end} {
		form := url.Values{"query": {`rate(orders[1m])`}, "time": {harness.FormatTime(timestamp)}}
		require.Contains(t, harness.SendUntilAvailable(t, http.MethodGet, nodeURL+"/api/v1/query?"+form.Encode(), "").Body, "delta-is-no-counter")
	}
}
