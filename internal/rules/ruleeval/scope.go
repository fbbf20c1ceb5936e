package ruleeval

import (
	"context"
	"errors"

	"panedb/internal/errid"
	"panedb/internal/rules/ruleset"
)

// ErrInputFailed fails the step of an alert rule that reads a failing recording rule.
var ErrInputFailed = errid.Define("rule-input-failed", errid.Execution)

// Scope is the context value that tells the views for which rule a query runs.
type Scope struct {
	// Depth is the number of recording rules that the query is nested in.
	Depth int
	// IsStrict makes a read fail if a recording rule has failed in the last StepSpan
	// milliseconds of the read's range, or at its last step before them. Failures on
	// series that the read does not select are ignored.
	IsStrict bool
	StepSpan int64
	// IsBatch is false for the query of a client.
	IsBatch bool
	// IgnoresRules restricts the query to stored samples.
	IgnoresRules bool
	// Step is nil unless the query is one step of a sequential rule. Only package recording reads its value.
	Step any
	// Retained holds the deleted samples that every selector of the query also reads.
	Retained []ruleset.RetainedSamples
	// HiddenDeletionID is that of summary.Selection, for every selector of the query.
	HiddenDeletionID uint64
}

type scopeKey struct{}

func IsInputFailure(err error) bool { return errors.Is(err, ErrInputFailed) }

// NeedsRawReads reports that every read of a view must be one of Views.ReadSamples.
func (s Scope) NeedsRawReads() bool {
	return s.Step != nil || len(s.Retained) > 0 || s.HiddenDeletionID != 0
}

func GetScope(ctx context.Context) Scope {
	current, _ := ctx.Value(scopeKey{}).(Scope)
	return current
}

func WithScope(ctx context.Context, current Scope) context.Context {
	return context.WithValue(ctx, scopeKey{}, current)
}
