package node

import (
	"os"
	"runtime"
	"strings"
	"syscall"
)

// steadyMonitorSetting has the runtime print its scheduler trace every 24 days.
// Its purpose is a side effect: the monitor thread (sysmon) then never parks.
const steadyMonitorSetting = "schedtrace=2147483647"

const minCoresForSteadyMonitor = 2

// ReexecuteWithSteadyMonitor replaces the process by a copy of itself whose
// runtime monitor polls every 10 ms. It returns if that is not needed or not
// possible. GODEBUG=schedtrace=0 turns it off. Call it from an init function, which
// runs on the main thread: only that one has the parent-death signal.
//
// By default the monitor parks when the process is idle, and polls every 20 µs
// after each wake-up. A node that is idle between requests spends a sixth of its
// CPU on that (journal/write-path.md). The runtime reads the setting only at its
// start. A small node keeps the default, because a system call that blocks now
// holds its processor for up to 20 ms, as it does in any busy Go program.
func ReexecuteWithSteadyMonitor() {
	environment, isChanged := addSteadyMonitorSetting(os.Environ())
	if !isChanged || runtime.GOOS != "linux" || runtime.GOMAXPROCS(0) < minCoresForSteadyMonitor {
		return
	}
	if path, err := os.Executable(); err == nil {
		_ = syscall.Exec(path, os.Args, environment) // After a failure this process continues.
	}
}

func addSteadyMonitorSetting(environment []string) (result []string, isChanged bool) {
	const prefix = "GODEBUG="
	setting := prefix + steadyMonitorSetting
	for _, variable := range environment {
		switch value, isDebug := strings.CutPrefix(variable, prefix); {
		case !isDebug:
			result = append(result, variable)
		case strings.Contains(value, "schedtrace="):
			return environment, false
		case value != "":
			setting += "," + value
		}
	}
	return append(result, setting), true
}
