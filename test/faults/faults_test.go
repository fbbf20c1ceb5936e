// Package faults checks the promises on real processes under faults. docs/guarantees.md
// describes the method, and ./faultcheck runs it for longer or on separate machines.
package faults

import (
	"flag"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/topology"
	"panedb/test/faults/history"
	"panedb/test/faults/injector"
	"panedb/test/faults/workload"
	"panedb/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// scenario is one run on three nodes.
type scenario struct {
	placement      string
	faults         []string
	omitsWitnesses bool
}

// The default allows for a machine that runs all other tests meanwhile. .ci/run applies the promised
// 10 s in a step of its own.
var maxInterruption = flag.Duration("max-interruption", workload.ConvergenceTimeout, "the limit of the rule availability")

func newConfig(t *testing.T, run scenario, executable string) injector.Config {
	return injector.Config{
		Executable: executable, Directory: t.TempDir(), BasePort: harness.ReservePorts(t), NodeCount: 3,
		NodeOptions: map[string]any{"placement": run.placement, "partitions": 16},
		Seed:        1, ShardCount: 4, OmitsWitnesses: run.omitsWitnesses, Faults: run.faults, Log: t.Output(),
		OutageDuration: 70 * time.Second, MaxInterruption: *maxInterruption,
	}
}

// runSubtests runs one subtest per core at a time, whatever -parallel is. Each starts with a load of history that needs most of a core.
func runSubtests[Case any](t *testing.T, cases map[string]Case, runCase func(*testing.T, Case)) {
	var subtests sync.WaitGroup
	defer subtests.Wait()
	semaphore := make(chan struct{}, runtime.GOMAXPROCS(0))
	for name, next := range cases {
		semaphore <- struct{}{}
		subtests.Go(func() {
			defer func() { <-semaphore }()
			t.Run(name, func(t *testing.T) { runCase(t, next) })
		})
	}
}

// buildExecutable builds panedb with further flags of `go build`.
func buildExecutable(t *testing.T, flags ...string) string {
	t.Helper()
	executable := filepath.Join(t.TempDir(), "panedb")
	output, err := exec.Command("go", append(append([]string{"build"}, flags...), "-o", executable, "panedb/cmd/panedb")...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return executable
}

func TestPromisesHoldUnderFaults(t *testing.T) {
	t.Parallel()
	nextExecutable := buildExecutable(t, "-ldflags", fmt.Sprint("-X panedb/internal/topology.maxClusterVersion=", topology.GetMaxClusterVersion()+1))
	runSubtests(t, map[string]scenario{
		"maintain-all": {"maintain-all", []string{"kill", "partition-one-way", "kill-all", "pause"}, false},
		"rebuild-all":  {"rebuild-all", []string{"wipe", "torn-log", "membership"}, false},
		"auto":         {"auto", []string{"rollback-majority", "corrupt", "partition"}, false},
		"tiles":        {"maintain-all", []string{"tiles-corrupt", "rolling-restart", "tiles-missing", "tiles-old"}, false},
		"slow-node":    {"maintain-all", []string{"throttle", "restart-all", "none"}, false},
		"dead-node":    {"auto", []string{"cut-link", "dead-and-restart", "cut-link", "partition"}, true},
		"slow-disk":    {"auto", []string{"disk-stall", "disk-slow"}, false},
		"slow-disks":   {"auto", []string{"disk-slow-all", "none"}, true},
		"firewall":     {"auto", []string{"cut-inbound", "cut-outbound"}, true},
		"no-fault":     {"auto", slices.Repeat([]string{"none"}, 6), true},
		"outage":       {"auto", []string{"cut-link", "outage"}, true},
	}, func(t *testing.T, run scenario) {
		config := newConfig(t, run, harness.Executable)
		config.NextExecutable = nextExecutable
		report, err := injector.Run(t.Context(), config)
		t.Logf("%+v", report)
		require.NoError(t, err)
		requireCleanReport(t, run, report)
	})
}

// requireCleanReport also requires that the run had every kind of sample, so that it cannot pass vacuously.
func requireCleanReport(t *testing.T, run scenario, report history.Report) {
	t.Helper()
	require.Empty(t, report.Violations)
	require.Positive(t, report.Queries[http.StatusOK])
	require.Positive(t, report.FleetSamples)
	require.Positive(t, report.ExpectedTransitions)
	if run.omitsWitnesses {
		return
	}
	require.Positive(t, report.LateSamples)
	require.Positive(t, report.TooLateSamples)
	require.Positive(t, report.ConflictSamples)
	require.Positive(t, report.RecomputedPoints)
	require.Positive(t, report.BarePoints)
	require.Positive(t, report.ComparedAnswers)
}
