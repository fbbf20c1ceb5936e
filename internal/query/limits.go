package query

import (
	"cmp"
	"time"

	"panedb/internal/compiler"
	"panedb/internal/errid"
)

// Limits bound queries. A zero field takes its default. Each refusal names the
// flag that is given with the field.
type Limits struct {
	MaxTextBytes   int           // --query-max-text-bytes
	MaxDepth       int           // --query-max-depth
	MaxSteps       int           // --query-max-steps; also of each subquery
	MaxMemoryBytes int64         // --query-max-memory; all running queries together get twice this
	Timeout        time.Duration // --query-timeout
}

// DefaultLimits are well above what dashboards and rule files use.
var DefaultLimits = Limits{
	MaxTextBytes:   1 << 20,
	MaxDepth:       1000,
	MaxSteps:       250_000,
	MaxMemoryBytes: 2 << 30,
	Timeout:        2 * time.Minute,
}

// The refusals for Limits.
var (
	ErrTextLimit    = errid.Define("query-text-limit", errid.Limit)
	ErrDepthLimit   = errid.Define("query-depth-limit", errid.Limit)
	ErrStepLimit    = errid.Define("query-step-limit", errid.Limit)
	ErrMemoryLimit  = errid.Define("query-memory-limit", errid.Limit)
	ErrMemoryInUse  = errid.Define("query-memory-in-use", errid.Unavailable)
	ErrQueryTimeout = errid.Define("query-timeout", errid.Timeout)
)

func (l Limits) withDefaults() Limits {
	return Limits{
		MaxTextBytes:   cmp.Or(l.MaxTextBytes, DefaultLimits.MaxTextBytes),
		MaxDepth:       cmp.Or(l.MaxDepth, DefaultLimits.MaxDepth),
		MaxSteps:       cmp.Or(l.MaxSteps, DefaultLimits.MaxSteps),
		MaxMemoryBytes: cmp.Or(l.MaxMemoryBytes, DefaultLimits.MaxMemoryBytes),
		Timeout:        cmp.Or(l.Timeout, DefaultLimits.Timeout),
	}
}

func (l Limits) checkText(text string) error {
	if len(text) > l.MaxTextBytes {
		return ErrTextLimit.Errorf("the query text has %d bytes, over the limit of %d; shorten it or raise --query-max-text-bytes", len(text), l.MaxTextBytes)
	}
	if depth := compiler.MeasureDepth(text); depth > l.MaxDepth {
		return ErrDepthLimit.Errorf("the query nests %d levels of operators and parentheses, over the limit of %d; simplify it or raise --query-max-depth", depth, l.MaxDepth)
	}
	return nil
}

func (l Limits) checkSteps(subject string, count int64) error {
	if count > int64(l.MaxSteps) {
		return ErrStepLimit.Errorf("the %s has %d steps, over the limit of %d; use a larger step or raise --query-max-steps", subject, count, l.MaxSteps)
	}
	return nil
}

func (l Limits) newMemoryError() error {
	return ErrMemoryLimit.Errorf("the query needs more memory than the limit of %d bytes; select fewer series or steps, or raise --query-max-memory", l.MaxMemoryBytes)
}

// smallQueryDivisor defines the queries that large ones cannot crowd out: those
// under MaxMemoryBytes/smallQueryDivisor.
const smallQueryDivisor = 128

// checkMemory fails if the evaluation may not allocate that many more bytes.
func (v *evaluation) checkMemory(bytes int64) error {
	limits := v.engine.config.Limits
	switch total := v.engine.usedMemory.Load(); {
	case v.usedMemory+bytes > limits.MaxMemoryBytes:
		return limits.newMemoryError()
	case (total+bytes)/2 > limits.MaxMemoryBytes && v.usedMemory+bytes > limits.MaxMemoryBytes/smallQueryDivisor:
		return ErrMemoryInUse.Errorf("running queries hold %d bytes, and may hold twice --query-max-memory (%d bytes); retry later", total, limits.MaxMemoryBytes)
	}
	return nil
}

func (v *evaluation) reserveMemory(bytes int64) error {
	if err := v.checkMemory(bytes); err != nil {
		return err
	}
	v.releaseMemory(-bytes)
	return nil
}

func (v *evaluation) releaseMemory(bytes int64) {
	v.usedMemory -= bytes
	v.engine.usedMemory.Add(-bytes)
}

// getMatrixBytes returns the size of the points of a matrix.
func getMatrixBytes(rowCount, stepCount int) int64 { return 8 * int64(rowCount) * int64(stepCount) }
