package commands

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/test/harness"
)

func waitForText(t *testing.T, path, expected string) {
	t.Helper()
	harness.WaitUntil(t, func() error {
		if content, err := os.ReadFile(path); err != nil || !strings.Contains(string(content), expected) {
			return fmt.Errorf("%s lacks %q", path, expected)
		}
		return nil
	})
}

func readPid(t *testing.T, nodeDirectory string) int {
	content, err := os.ReadFile(filepath.Join(nodeDirectory, "pid"))
	require.NoError(t, err)
	pid, err := strconv.Atoi(strings.TrimSpace(string(content)))
	require.NoError(t, err)
	return pid
}

func isListening(port int) bool {
	connection, err := net.Dial("tcp", harness.FormatAddress(port))
	return err == nil && connection.Close() == nil
}

func TestClusterOutlivesDeadNodeAndStopsOnSigterm(t *testing.T) {
	t.Parallel()
	basePort := harness.ReservePorts(t)
	command := harness.StartProgram(t, harness.Executable, "cluster", "--nodes=3", "--data-dir=cluster", fmt.Sprint("--base-port=", basePort), "--partitions=4")
	outputPath := filepath.Join(command.Dir, filepath.Base(harness.Executable)+".log")
	getDirectory := func(index int) string { return filepath.Join(command.Dir, "cluster", fmt.Sprint("node-", index)) }
	getURL := func(index int) string { return "http://" + harness.FormatAddress(basePort+index) }
	waitForText(t, outputPath, "The cluster is ready")
	for index := range 3 {
		require.True(t, isListening(basePort+index) && isListening(basePort+3+index))
		require.FileExists(t, filepath.Join(getDirectory(index), "data", "identity"))
	}

	deadPid := readPid(t, getDirectory(1))
	require.NoError(t, syscall.Kill(deadPid, syscall.SIGKILL))
	waitForText(t, outputPath, "node-1 has stopped")
	now := harness.GetPaneEnd()
	harness.Import(t, getURL(0), fmt.Sprintf("m 5 %d\n", now))
	require.Equal(t, map[string]float64{"m": 5}, harness.Query(t, getURL(2), "m", now))
	require.False(t, isListening(basePort+1))

	// The configuration works from another working directory.
	restarted := harness.StartProgram(t, harness.Executable, "serve", "--config", filepath.Join(getDirectory(1), "config.yaml"))
	require.Equal(t, http.StatusOK, harness.SendUntilAvailable(t, http.MethodGet, getURL(1)+"/-/ready", "").Status)
	require.Equal(t, restarted.Process.Pid, readPid(t, getDirectory(1)))
	require.Equal(t, map[string]float64{"m": 5}, harness.Query(t, getURL(1), "m", now))

	require.NoError(t, command.Process.Signal(syscall.SIGTERM))
	require.NoError(t, command.Wait())
	for _, index := range []int{0, 2} {
		require.ErrorIs(t, syscall.Kill(readPid(t, getDirectory(index)), 0), syscall.ESRCH)
	}
}

func TestClusterFailsWithTheCauseIfNodeCannotStart(t *testing.T) {
	t.Parallel()
	basePort := harness.ReservePorts(t)
	runCluster := func(arguments ...string) string {
		arguments = append([]string{"cluster", "--nodes=2", "--data-dir=" + t.TempDir(), fmt.Sprint("--base-port=", basePort)}, arguments...)
		output, err := exec.Command(harness.Executable, arguments...).CombinedOutput()
		require.Error(t, err)
		return string(output)
	}
	require.Contains(t, runCluster("--rules="+harness.WriteFile(t, "bad.yaml", "groups: [{name: g, rules: [{alert: A, expr: 'sum('}]}]")), "bad.yaml:1")

	// This server answers /-/ready, as another panedb on the same port would.
	listener, err := net.Listen("tcp", harness.FormatAddress(basePort))
	require.NoError(t, err)
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "panedb is ready.") })}
	go func() { _ = server.Serve(listener) }()
	defer server.Close()
	require.Contains(t, runCluster(), "address already in use")
}

func TestDemoRunsForItsDurationAndCleansUp(t *testing.T) {
	t.Parallel()
	basePort, temporaryDirectory := harness.ReservePorts(t), t.TempDir()
	command := exec.CommandContext(t.Context(), harness.Executable, "demo", "--hosts=4", "--duration=10s", fmt.Sprint("--base-port=", basePort))
	command.Env = append(os.Environ(), "TMPDIR="+temporaryDirectory)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "Open the UI at http://"+harness.FormatAddress(basePort))
	require.Contains(t, string(output), "summaries maintained")
	require.False(t, isListening(basePort))
	entries, err := os.ReadDir(temporaryDirectory)
	require.NoError(t, err)
	require.Empty(t, entries)
}
