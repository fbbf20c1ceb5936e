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
	MaxTextBytes      int           // --query-max-text-bytes
	MaxDepth          int           // --query-max-depth
	MaxSteps          int           // --query-max-steps; also of each subquery
	MaxMemoryBytes    int64         // --query-max-memory
	Timeout           time.Duration // --query-timeout
	AllowsExperiments bool          // --enable-feature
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
	ErrQueryTimeout = errid.Define("query-timeout", errid.Timeout)
)

func (l Limits) withDefaults() Limits {
	return Limits{
		MaxTextBytes:      cmp.Or(l.MaxTextBytes, DefaultLimits.MaxTextBytes),
		MaxDepth:          cmp.Or(l.MaxDepth, DefaultLimits.MaxDepth),
		MaxSteps:          cmp.Or(l.MaxSteps, DefaultLimits.MaxSteps),
		MaxMemoryBytes:    cmp.Or(l.MaxMemoryBytes, DefaultLimits.MaxMemoryBytes),
		Timeout:           cmp.Or(l.Timeout, DefaultLimits.Timeout),
		AllowsExperiments: l.AllowsExperiments,
	}
}

// maxParseWork bounds the tokens of a query times its depth. The parser cannot be
// interrupted, and takes a few nanoseconds for each.
const maxParseWork = 1 << 25

// A long list of literals is cheap to parse, so only 1/setLengthDivisor of it counts toward MaxTextBytes.
const setLengthDivisor = 16

// checkText returns the size of a text that is safe to parse.
func (l Limits) checkText(text string) (compiler.TextSize, error) {
	size := compiler.TextSize{Length: len(text)}
	if size.Length/setLengthDivisor <= l.MaxTextBytes {
		size = compiler.MeasureText(text)
	}
	switch {
	case size.Length-size.SetLength+size.SetLength/setLengthDivisor > l.MaxTextBytes:
		return size, ErrTextLimit.Errorf("the query text has %d bytes, over the limit of %d; shorten it or raise --query-max-text-bytes", len(text), l.MaxTextBytes)
	case size.Depth > l.MaxDepth:
		return size, ErrDepthLimit.Errorf("the query nests %d levels of operators and parentheses, over the limit of %d; simplify it or raise --query-max-depth", size.Depth, l.MaxDepth)
	case size.TokenCount*size.Depth > maxParseWork:
		return size, compiler.ErrQueryTooComplex.Errorf("the query has %d tokens and %d levels, whose product is over the limit of %d; split it", size.TokenCount, size.Depth, maxParseWork)
	case size.PatternSize > compiler.MaxPatternSize:
		return size, compiler.ErrQueryTooComplex.Errorf("the regular expressions of the query have over %d instructions; use fewer or smaller repetitions", compiler.MaxPatternSize)
	}
	return size, nil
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
