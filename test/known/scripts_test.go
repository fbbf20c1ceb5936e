package known

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/test/harness"
)

var (
	runsScripts     = flag.Bool("known-bugs", false, "run the scripts that reproduce bugs; some need root")
	runsSlowScripts = flag.Bool("slow-known-bugs", false, "also run those that take several minutes and need an idle machine")
)

// Each script has portsPerScript ports of its own, below those of harness.ReservePorts.
const (
	firstScriptPort = 10_000
	portsPerScript  = 200
)

// TestScripts runs scripts/AREA/NN-NAME.py. Each starts real nodes, and exits with 1 while its bug
// exists, 0 once it is fixed, and 2 if its set-up fails. Its docstring can hold these tags:
//
//	[fixed]   it is the regression test of a fixed bug, and must exit with 0
//	[slow]    it takes several minutes, and needs an idle machine
//	[timing]  the bug does not show in every run, so a pass is no failure
func TestScripts(t *testing.T) {
	if !*runsScripts {
		t.Skip("needs -known-bugs")
	}
	t.Parallel()
	paths, err := filepath.Glob("scripts/*/[0-9]*.py")
	require.NoError(t, err)
	for index, path := range paths {
		t.Run(strings.TrimSuffix(strings.TrimPrefix(path, "scripts/"), ".py"), func(t *testing.T) {
			source, err := os.ReadFile(path)
			require.NoError(t, err)
			if strings.Contains(string(source), "[slow]") && !*runsSlowScripts {
				t.Skip("needs -slow-known-bugs")
			}
			t.Parallel()
			exitCode, output := runScript(t, path, firstScriptPort+index*portsPerScript)
			t.Log(output)
			require.NotContains(t, output, "Traceback (most recent call last)")
			if strings.Contains(string(source), "[fixed]") {
				require.Zero(t, exitCode, "exit code of a script tagged [fixed]")
			} else if exitCode != 0 || !strings.Contains(string(source), "[timing]") {
				expectBug(t, 0, 1, exitCode)
			}
		})
	}
}

func runScript(t *testing.T, path string, basePort int) (exitCode int, output string) {
	outputFile, err := os.Create(filepath.Join(t.TempDir(), "output"))
	require.NoError(t, err)
	defer outputFile.Close()
	command := exec.Command(harness.FindProgram(t, "python3"), filepath.Base(path))
	command.Dir, command.Stdout, command.Stderr = filepath.Dir(path), outputFile, outputFile
	command.Env = append(os.Environ(), "PANEDB_BINARY="+harness.Executable, fmt.Sprint("BASE_PORT=", basePort), "PYTHONDONTWRITEBYTECODE=1")
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	require.NoError(t, command.Start())
	_ = command.Wait()                                      // The exit code is the result.
	_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL) // It fails if no node is left.
	content, err := os.ReadFile(outputFile.Name())
	require.NoError(t, err)
	return command.ProcessState.ExitCode(), string(content)
}
