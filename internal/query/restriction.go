package query

import (
	"panedb/internal/compiler"
	"panedb/internal/query/restrict"
)

// The cache of restricted texts holds at most this fraction of the node's budget.
const restrictionCacheDivisor = 512

type restrictionKey struct{ text, filter string }

// RestrictQuery returns a query that reads only those series of text that filter admits.
func (e *Engine) RestrictQuery(text string, filter restrict.Filter) (string, error) {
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
