// Package faults checks the five promises on real processes under faults. docs/guarantees.md
// describes the method, and ./faultcheck runs it for longer or on separate machines.
package faults

import (
	"net/http"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/test/faults/history"
	"panedb/test/faults/injector"
	"panedb/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// runFaults runs the named faults on a small cluster.
func runFaults(t *testing.T, executable, placement string, faults ...string) history.Report {
	t.Helper()
	report, err := injector.Run(t.Context(), injector.Config{
		Executable: executable, Directory: t.TempDir(), BasePort: harness.ReservePorts(t), NodeCount: 3,
		NodeOptions: map[string]any{"placement": placement, "partitions": 16},
		Seed:        1, ShardCount: 4, Faults: faults, Log: t.Output(),
	})
	require.NoError(t, err)
	t.Logf("%+v", report)
	return report
}

// The runs mostly wait, so they are concurrent whatever -parallel is.
func TestPromisesHoldUnderFaults(t *testing.T) {
	t.Parallel()
	var runs sync.WaitGroup
	defer runs.Wait()
	for placement, faults := range map[string][]string{
		"maintain-all": {"kill", "partition-one-way", "kill-all", "pause"},
		"rebuild-all":  {"wipe", "torn-log", "membership"},
		"auto":         {"rollback-majority", "corrupt", "partition"},
	} {
		runs.Go(func() {
			t.Run(placement, func(t *testing.T) { requireCleanReport(t, runFaults(t, harness.Executable, placement, faults...)) })
		})
	}
}

// requireCleanReport also requires that the run had every kind of sample, so that it cannot pass vacuously.
func requireCleanReport(t *testing.T, report history.Report) {
	t.Helper()
	require.Empty(t, report.Violations)
	require.Positive(t, report.Queries[http.StatusOK])
	require.Positive(t, report.LateSamples)
	require.Positive(t, report.TooLateSamples)
	require.Positive(t, report.ConflictSamples)
	require.Positive(t, report.RecomputedPoints)
	require.Positive(t, report.BarePoints)
	require.Positive(t, report.ComparedAnswers)
}
