package query

import (
	"cmp"
	"time"
)

// Limits bound one query. A zero field takes its default. Each refusal names
// the flag that is given with the field.
type Limits struct {
	MaxTextBytes   int           // --query-max-text-bytes
	MaxDepth       int           // --query-max-depth
	MaxSteps       int           // --query-max-steps
	MaxMemoryBytes int64         // --query-max-memory
	Timeout        time.Duration // --query-timeout
}

// DefaultLimits are well above what dashboards and rule files use.
var DefaultLimits = Limits{
	MaxTextBytes:   1 << 20,
	MaxDepth:       500,
	MaxSteps:       100_000,
	MaxMemoryBytes: 2 << 30,
	Timeout:        2 * time.Minute,
}

func (l Limits) withDefaults() Limits {
	return Limits{
		MaxTextBytes:   cmp.Or(l.MaxTextBytes, DefaultLimits.MaxTextBytes),
		MaxDepth:       cmp.Or(l.MaxDepth, DefaultLimits.MaxDepth),
		MaxSteps:       cmp.Or(l.MaxSteps, DefaultLimits.MaxSteps),
		MaxMemoryBytes: cmp.Or(l.MaxMemoryBytes, DefaultLimits.MaxMemoryBytes),
		Timeout:        cmp.Or(l.Timeout, DefaultLimits.Timeout),
	}
}
