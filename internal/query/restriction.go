package query

import (
	"context"
	"errors"

	"panedb/internal/compiler"
	"panedb/internal/query/restrict"
)

// The cache of restricted texts holds at most this fraction of the node's budget.
const restrictionCacheDivisor = 512

type restrictionKey struct{ text, filter string }

// runFiltered calls run with request.Filter in the text of request or, if no text is equivalent, in its Engine.
func (e *Engine) runFiltered(ctx context.Context, request Request, run func(*Engine, context.Context, Request) (*Result, error)) (*Result, error) {
	filter := request.Filter
	restricted, err := e.restrictQuery(request.Query, filter)
	request.Filter = nil
	if roundsTwice := errors.Is(err, restrict.ErrRoundsTwice); roundsTwice || errors.Is(err, restrict.ErrNotExpressible) {
		result, err := run(e.root.newUnionEngine(e.listTenants(), filter), ctx, request)
		// The text reads summaries, so it answers where the raw samples do not fit.
		if !roundsTwice || !errors.Is(err, ErrMemoryLimit) {
			return result, err
		}
	} else if err != nil {
		return nil, err
	}
	request.Query = restricted
	return run(e, ctx, request)
}

// restrictQuery is restrict.Filter.ApplyToQuery within the limits of a query.
func (e *Engine) restrictQuery(text string, filter restrict.Filter) (string, error) {
	key := restrictionKey{text, filter.String()}
	restricted, found := e.restrictions.Get(key)
	if found {
		return restricted, nil
	}
	err := e.guardParser(e.config.Limits, text, func(compiler.TextSize) (err error) {
		if restricted, err = filter.ApplyToQuery(text, e.config.Limits.MaxTextBytes); err == nil {
			e.restrictions.Put(key, restricted, int64(len(text)+len(key.filter)+len(restricted)))
		}
		return err
	})
	return restricted, err
}
