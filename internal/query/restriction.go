package query

import (
	"errors"

	"panedb/internal/compiler"
	"panedb/internal/query/restrict"
)

// The cache of restricted texts holds at most this fraction of the node's budget.
const restrictionCacheDivisor = 512

type restrictionKey struct{ text, filter string }

// applyFilter moves request.Filter into the text of request or, if no text is equivalent, into the returned Engine.
func (e *Engine) applyFilter(request *Request) (*Engine, error) {
	filter := request.Filter
	if len(filter) == 0 {
		return e, nil
	}
	restricted, err := e.restrictQuery(request.Query, filter)
	if request.Filter = nil; errors.Is(err, restrict.ErrNotExpressible) {
		return e.root.newUnionEngine(e.listTenants(), filter), nil
	}
	request.Query = restricted
	return e, err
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
