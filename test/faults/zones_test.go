package faults

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/test/faults/history"
	"panedb/test/harness"
)

// A run with zones needs a process with its own network namespace, so the test starts faultcheck.
func TestHealthyZonesServeDuringPartialFaults(t *testing.T) {
	if testing.Short() {
		t.Skip("takes over two minutes")
	}
	harness.FindProgram(t, "ip")
	harness.FindProgram(t, "nft")
	if output, err := exec.Command(harness.FindProgram(t, "unshare"), "--net", "--map-root-user", "true").CombinedOutput(); err != nil {
		require.Empty(t, os.Getenv("CI"), "needs network namespaces: %s", output)
		t.Skipf("needs network namespaces: %s", output)
	}
	t.Parallel()
	executable := filepath.Join(t.TempDir(), "faultcheck")
	output, err := exec.Command("go", "build", "-o", executable, "./faultcheck").CombinedOutput()
	require.NoError(t, err, "%s", output)

	run := scenario{placement: "auto", faults: []string{"zone-half-cut-kill", "zone-loss", "zone-dial"}}
	output, err = exec.Command(executable, "run", harness.Executable, t.TempDir(), "--zones", "--nodes=6", "--shards=4", "--duration=0",
		"--option=partitions=16;placement="+run.placement, "--faults="+strings.Join(run.faults, ","), "--max-interruption="+maxInterruption.String()).CombinedOutput()
	t.Logf("%s", output)
	require.NoError(t, err)
	var report history.Report
	lines := strings.Split(strings.TrimSpace(string(output)), "\n")
	require.NoError(t, json.Unmarshal([]byte(lines[len(lines)-1]), &report))
	requireCleanReport(t, run, report)
}
