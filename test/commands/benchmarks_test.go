package commands

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/test/harness"
)

// runCommand requires success, and returns the standard output.
func runCommand(t *testing.T, commandLine string, arguments ...string) string {
	command := exec.Command(harness.Executable, append(strings.Fields(commandLine), arguments...)...)
	var log strings.Builder
	command.Dir, command.Stderr, command.Env = t.TempDir(), &log, append(os.Environ(), "TMPDIR="+t.TempDir())
	output, err := command.Output()
	require.NoError(t, err, "%s\n%s", output, log.String())
	return string(output)
}

func TestLongRangeBenchmarkChecksEveryAnswer(t *testing.T) {
	t.Parallel()
	output := runCommand(t, "bench --workload=long-range --active-series=300 --days=2 --cores=2 --memory-gib=2", fmt.Sprint("--port=", harness.ReservePorts(t)))
	require.Regexp(t, `panedb: 180 answers checked at \d+ points, 0 wrong, 0 skipped`, output)
	require.NotContains(t, output, "failed")
}

func TestLocalClusterRunChecksOTLPAndReportsItsEvent(t *testing.T) {
	t.Parallel()
	queries := harness.WriteFile(t, "queries.txt", `histogram_quantile(0.99, sum by (le) (rate(http_request_duration_seconds_bucket[$window])))`)
	output := runCommand(t, "loadgen cluster --nodes=1 --node-cores=2 --node-memory=1GiB --node-option=partitions=2 --event=restart-all --event-delay=0s "+
		"--hosts=2 --series-per-host=60 --exporter-series=0 --fleets=2 --protocol=otlp --native-histograms --history=5m --warmup=2s --duration=33s --refresh=1s",
		"--queries-file="+queries, fmt.Sprint("--base-port=", harness.ReservePorts(t)))
	require.Regexp(t, `check.fleet.strict_points +[1-9]`, output)
	require.Regexp(t, `(?s)stop all nodes.*start.*ready`, output)
}
