package node

import (
	"os"
	"runtime"
)

// The bounds of the processors that a node has beyond its cores.
const minAddedProcessors, maxAddedProcessors = 2, 6

// addSpareProcessors raises GOMAXPROCS above the cores that the process may use,
// unless the environment sets it, and returns the number of evaluation workers
// that those cores support.
//
// Go polls the network from idle processors, and otherwise only every 10 ms. A
// pane close keeps all cores busy for seconds, and a query crosses the network
// several times. With spare processors the kernel schedules those wake-ups
// instead, ahead of the workers, whose priority is low (journal/tail-latency.md).
func addSpareProcessors() (workerCount int) {
	coreCount := runtime.GOMAXPROCS(0)
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(coreCount + min(max(coreCount*3/4, minAddedProcessors), maxAddedProcessors))
	}
	// Leaving a core to writes would halve the speed of queries on two, and the workers yield to writes anyway.
	return max(coreCount-1, min(coreCount, 2))
}
