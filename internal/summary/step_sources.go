package summary

import (
	"context"
	"sync"
)

// StepSources counts the steps of summaries, or of the answers made from them, by where they came from.
type StepSources struct {
	Memory  int `json:"memory"`
	Disk    int `json:"disk"`
	Samples int `json:"samples"`
}

type stepMeter struct {
	mutex sync.Mutex
	total StepSources
}

type stepMeterKey struct{}

// CountSteps returns the total of the RecordSteps calls within run.
func CountSteps(ctx context.Context, run func(context.Context)) StepSources {
	var meter stepMeter
	run(context.WithValue(ctx, stepMeterKey{}, &meter))
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	return meter.total
}

// IsCountingSteps reports whether ctx is from CountSteps.
func IsCountingSteps(ctx context.Context) bool { return ctx.Value(stepMeterKey{}) != nil }

// RecordSteps does nothing unless IsCountingSteps.
func RecordSteps(ctx context.Context, added StepSources) {
	if meter, found := ctx.Value(stepMeterKey{}).(*stepMeter); found {
		meter.mutex.Lock()
		defer meter.mutex.Unlock()
		meter.total = StepSources{meter.total.Memory + added.Memory, meter.total.Disk + added.Disk, meter.total.Samples + added.Samples}
	}
}
