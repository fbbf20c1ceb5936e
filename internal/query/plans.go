package query

import (
	"errors"
	"time"

	"panedb/internal/compiler"
	"panedb/internal/operator"
)

const (
	planCacheBytes  = 128 << 20
	levelCacheBytes = 8 << 20
	// A plan takes about planBytesPerTextByte times its text, plus planBaseBytes.
	planBytesPerTextByte = 16
	planBaseBytes        = 1024
	// levelLifetime is how long a query skips the levels that failed. The series
	// that made them fail may be gone afterwards.
	levelLifetime = 5 * time.Minute
)

type planKey struct {
	text         string
	level        compiler.Level
	viewsVersion uint64
}

type rememberedLevel struct {
	level  compiler.Level
	expiry time.Time
}

// Compile returns the plan that an instant query with this text would run now.
// Its Explain method describes it.
func (e *Engine) Compile(text string) (*compiler.Plan, error) {
	return e.getPlan(Request{Query: text}, e.getLevel(text))
}

func (e *Engine) getViewsVersion() uint64 {
	if e.config.Views == nil {
		return 0
	}
	return e.config.Views.Version()
}

func (e *Engine) getPlan(request Request, level compiler.Level) (*compiler.Plan, error) {
	key := planKey{text: request.Query, level: level, viewsVersion: e.getViewsVersion()}
	if plan, found := e.plans.Get(key); found {
		return plan, nil
	}
	if err := e.config.Limits.checkText(request.Query); err != nil {
		return nil, err
	}
	options := compiler.Options{
		PartitionLabel: e.config.PartitionLabel,
		Level:          level,
		Step:           time.Duration(request.Step) * time.Millisecond,
		Range:          time.Duration(request.End-request.Start) * time.Millisecond,
	}
	if e.config.Views != nil {
		options.IsView = e.config.Views.IsView
	}
	e.metrics.compilations.Inc()
	plan, err := compiler.Compile(request.Query, options)
	if err == nil && !plan.DependsOnSteps {
		e.plans.Put(key, plan, planBaseBytes+planBytesPerTextByte*len(request.Query))
	}
	return plan, err
}

// getRequiredLevel returns the level that the error of a read asks for.
func getRequiredLevel(err error) compiler.Level {
	switch {
	case errors.Is(err, operator.ErrNeedsRawSamples):
		return compiler.LevelRaw
	case errors.Is(err, operator.ErrNeedsGather):
		return compiler.LevelSeries
	}
	return compiler.LevelInstance
}

func (e *Engine) getLevel(text string) compiler.Level {
	if remembered, found := e.levels.Get(text); found && e.config.Now().Before(remembered.expiry) {
		return remembered.level
	}
	return compiler.LevelInstance
}

func (e *Engine) rememberLevel(text string, level compiler.Level) {
	e.metrics.levelChanges.Inc()
	e.levels.Put(text, rememberedLevel{level, e.config.Now().Add(levelLifetime)}, len(text)+64)
}
