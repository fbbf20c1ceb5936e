package bench

import (
	"io"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"panedb/internal/loadgen/fleet"
)

// TestMain acts as a stub of Prometheus if it is given Prometheus's flags, and
// fails if it is given panedb's.
func TestMain(m *testing.M) {
	for _, argument := range os.Args {
		if address, found := strings.CutPrefix(argument, "--web.listen-address="); found {
			signal.Ignore(syscall.SIGHUP)
			panic(http.ListenAndServe(address, http.HandlerFunc(serveStub)))
		}
		if argument == "serve" {
			os.Exit(3)
		}
	}
	idleInterval = time.Millisecond
	os.Exit(m.Run())
}

func serveStub(w http.ResponseWriter, r *http.Request) {
	_, _ = io.Copy(io.Discard, r.Body)
	if r.URL.Path == "/api/v1/series" {
		http.Error(w, "too many series", http.StatusUnprocessableEntity)
		return
	}
	if r.URL.Path == "/api/v1/labels" {
		_, _ = io.WriteString(w, `{"status":"success","data":["__name__"]}`)
		return
	}
	_, _ = io.WriteString(w, `{"status":"success","data":{"resultType":"matrix","result":[]}}`)
}

func TestRun(t *testing.T) {
	binary, err := os.Executable()
	require.NoError(t, err)
	config := Config{
		Panedb: binary, Prometheus: binary, RecordingRules: true, OutputDirectory: t.TempDir(), Progress: io.Discard,
		Settings: Settings{Hosts: 2, Sender: "mixed", Cores: 1, MemoryGib: 1, History: time.Minute, WritesOnly: time.Millisecond, Duration: 600 * time.Millisecond},
	}
	results, err := Run(t.Context(), config)
	require.ErrorContains(t, err, "panedb: the server ended with exit status 3")
	require.Len(t, results, 1)
	require.True(t, results[0].RecordingRules)
	table := FormatTable(results)
	require.Contains(t, table, "| Queries missed, % | 0 |")
	require.Contains(t, table, "| Series of one metric and service, ms | failed |")
	require.Contains(t, table, "| Subquery, ms | failed |", "an empty answer")
	require.Regexp(t, `\| Label names, ms \| [0-9]`, table)
	require.NotContains(t, table, "24h")

	names, err := filepath.Glob(filepath.Join(config.OutputDirectory, "*"))
	require.NoError(t, err)
	for i := range names {
		names[i] = filepath.Base(names[i])
	}
	require.Equal(t, []string{"panedb.log", "prometheus.json", "prometheus.log"}, names)

	config.SkipPanedb, config.Prometheus = true, ""
	saved, err := Run(t.Context(), config)
	require.NoError(t, err)
	require.Equal(t, table, FormatTable(saved))
	config.Hosts++
	saved, err = Run(t.Context(), config)
	require.NoError(t, err)
	require.Empty(t, saved)
}

func TestLiveIngestSkipsTheSettlingTime(t *testing.T) {
	start := time.Unix(1000, 0)
	live := liveIngest{settledAt: start.Add(20 * time.Second), previous: usage{time: start, cpuSeconds: 100}}
	for index, cpuSeconds := range []float64{150, 170, 172, 175} {
		live.addInterval(usage{time: start.Add(time.Duration(index+1) * 10 * time.Second), cpuSeconds: cpuSeconds}, 1000)
	}
	require.Equal(t, 2000.0, live.sampleCount)
	require.Equal(t, 5.0, live.cpuSeconds)
}

func TestFormatTable(t *testing.T) {
	lines := strings.Split(FormatTable([]Result{
		{Name: Prometheus, Rows: []Row{{Name: "Cores", Value: 6}, {Name: "Rate", Value: 100_000, HigherIsBetter: true}, {Name: "Names", Failure: "timeout"}}},
		{Name: VictoriaMetrics, Rows: []Row{{Name: "Cores", Value: 8}, {Name: "Rate", Value: 250_000, HigherIsBetter: true}, {Name: "Names", Value: 2}}},
		{Name: Panedb, Rows: []Row{{Name: "Cores", Value: 0.2}, {Name: "Rate", Value: 1_234_567, HigherIsBetter: true}, {Name: "Names", Value: 3}}},
	}), "\n")
	require.Equal(t, []string{
		"| Cores | 6 | 8 | 0.2 | 30x better |",
		"| Rate | 100,000 | 250,000 | 1,230,000 | 4.94x better |",
		"| Names | failed | 2 | 3 | 1.5x worse |",
	}, lines[2:5])
}

func TestRequestsAreDistinctAndValid(t *testing.T) {
	var paths []string
	f, err := fleet.New(fleet.Config{Hosts: 12, IsKubernetes: true})
	require.NoError(t, err)
	for _, request := range listRequests(f) {
		if request.text != "" {
			_, err := parser.NewParser(parser.Options{}).ParseExpr(request.text)
			require.NoError(t, err, request.name)
		}
		path := request.buildPath(time.Unix(100_000, 0))
		require.False(t, slices.Contains(paths, path), request.name)
		paths = append(paths, path)
	}
}
