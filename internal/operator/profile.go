package operator

import (
	"context"
	"runtime/pprof"
	"strings"

	"panedb/internal/compiler"
)

var familyModeNames = [...]string{rebuildMode: "rebuild", recurringMode: "recurring", correctionMode: "correction"}

// addProfileLabels returns ctx with the pprof labels of the work of f.
func (f *family) addProfileLabels(ctx context.Context) context.Context {
	var metricNames []string
	for _, base := range f.program.bases.Bases {
		metricNames = append(metricNames, compiler.FindMetricName(base))
	}
	return pprof.WithLabels(ctx, pprof.Labels("evaluation", familyModeNames[f.mode], "metrics", strings.Join(metricNames, ",")))
}

// runLabeled attributes the CPU samples of run to f.
func (c *call) runLabeled(f *family, run func()) {
	pprof.SetGoroutineLabels(f.profileLabels)
	defer pprof.SetGoroutineLabels(c.ctx)
	run()
}
