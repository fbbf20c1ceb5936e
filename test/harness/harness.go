// Package harness runs the panedb binary and real client programs for the
// multi-process tests. Everything listens on loopback and ends with its test.
package harness

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/localcluster"
)

// Timeout bounds every wait. It only turns a hang into a failure, so it is far
// above what a loaded 2-core machine needs.
const Timeout = 3 * time.Minute

// Executable is the panedb binary. Main sets it.
var Executable string

// Main builds the binary, runs the tests and exits. Call it from TestMain. If
// PANEDB_BINARY is set, that binary is tested instead.
func Main(m *testing.M) {
	if Executable = os.Getenv("PANEDB_BINARY"); Executable != "" {
		os.Exit(m.Run())
	}
	directory, err := os.MkdirTemp("", "panedb-binary")
	if err != nil {
		panic(err)
	}
	Executable = filepath.Join(directory, "panedb")
	code := 1
	if output, err := exec.Command("go", "build", "-o", Executable, "panedb/cmd/panedb").CombinedOutput(); err != nil {
		fmt.Fprintf(os.Stderr, "build panedb: %v\n%s", err, output)
	} else {
		code = m.Run()
	}
	os.RemoveAll(directory)
	os.Exit(code)
}

// PortBlockSize is the number of ports that ReservePorts reserves.
const PortBlockSize = 32

// ReservePorts returns the first of PortBlockSize free consecutive ports, below
// the ephemeral range. Until the test ends it listens on the port before them,
// which keeps other test processes out of the block.
func ReservePorts(t testing.TB) int {
	t.Helper()
	for guardPort := 21000; guardPort < 32000; guardPort += PortBlockSize + 1 {
		guard, err := net.Listen("tcp", FormatAddress(guardPort))
		if err != nil {
			continue
		}
		if arePortsFree(guardPort+1, PortBlockSize) {
			t.Cleanup(func() { guard.Close() })
			return guardPort + 1
		}
		guard.Close()
	}
	t.Fatal("no free block of ports from 21000 to 32000")
	return 0
}

func arePortsFree(first, count int) bool {
	for port := first; port < first+count; port++ {
		listener, err := net.Listen("tcp", FormatAddress(port))
		if err != nil {
			return false
		}
		listener.Close()
	}
	return true
}

// FormatAddress returns the loopback address of a port.
func FormatAddress(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }

// StartCluster starts nodeCount node processes, with options in their
// configuration files, and waits until they are ready.
func StartCluster(t testing.TB, nodeCount int, options map[string]any) *localcluster.Cluster {
	t.Helper()
	return StartClusterOf(t, Executable, nodeCount, options)
}

// StartClusterOf is StartCluster for another binary.
func StartClusterOf(t testing.TB, executable string, nodeCount int, options map[string]any) *localcluster.Cluster {
	t.Helper()
	return StartPrefixedCluster(t, executable, nil, nodeCount, options)
}

// StartPrefixedCluster is StartClusterOf with a localcluster.Node.CommandPrefix.
func StartPrefixedCluster(t testing.TB, executable string, commandPrefix []string, nodeCount int, options map[string]any) *localcluster.Cluster {
	t.Helper()
	options, ruleFiles := separateTenantRules(options)
	cluster, err := localcluster.Configure(localcluster.Config{
		Executable: executable, Directory: t.TempDir(), NodeCount: nodeCount, BasePort: ReservePorts(t), Options: options,
	})
	require.NoError(t, err)
	t.Cleanup(func() {
		cluster.Stop()
		for _, node := range cluster.Nodes {
			printLogOnFailure(t, node.LogPath())
		}
	})
	for _, node := range cluster.Nodes {
		node.CommandPrefix = commandPrefix
	}
	require.NoError(t, cluster.Start())
	WaitReady(t, cluster)
	postRuleFiles(t, cluster, ruleFiles)
	return cluster
}

// WaitReady waits until a node, or every node of a cluster, is ready.
func WaitReady(t testing.TB, target interface{ WaitReady(context.Context) error }) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	defer cancel()
	require.NoError(t, target.WaitReady(ctx))
}

// FindProgram returns the path of an installed program. If there is none it
// skips the test, or fails it when the CI variable is set.
func FindProgram(t testing.TB, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil && os.Getenv("CI") == "" {
		t.Skipf("%s is not installed; .ci/run installs it", name)
	}
	require.NoError(t, err)
	return path
}

// StartProgram runs a program in a temporary directory until the test ends.
func StartProgram(t testing.TB, name string, arguments ...string) *exec.Cmd {
	t.Helper()
	command := exec.CommandContext(t.Context(), FindProgram(t, name), arguments...)
	command.Dir = t.TempDir()
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.WaitDelay = 40 * time.Second
	log, err := os.Create(filepath.Join(command.Dir, filepath.Base(name)+".log"))
	require.NoError(t, err)
	defer log.Close()
	command.Stdout, command.Stderr = log, log
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Wait() // The signal is the expected cause of the exit.
		printLogOnFailure(t, log.Name())
	})
	return command
}

// WriteFile writes a temporary file and returns its path.
func WriteFile(t testing.TB, name, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// WaitUntil calls check until it returns nil, and fails the test with its last
// error after Timeout.
func WaitUntil(t testing.TB, check func() error) {
	t.Helper()
	deadline := time.Now().Add(Timeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			t.Fatalf("after %s: %v", Timeout, err)
		}
		time.Sleep(200 * time.Millisecond)
	}
}

func printLogOnFailure(t testing.TB, path string) {
	if content, err := os.ReadFile(path); err == nil && t.Failed() {
		t.Logf("end of %s:\n%s", path, content[max(0, len(content)-4000):])
	}
}
