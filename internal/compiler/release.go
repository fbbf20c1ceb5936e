package compiler

import (
	"strings"
	"sync"
	"weak"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/literalset"
)

// ReleasePattern makes a matcher with a valid regular expression hold that weakly, and compile it again if it is used after a garbage collection.
func ReleasePattern(matcher *labels.Matcher) {
	pattern := strings.Clone(matcher.Value)
	var mutex sync.Mutex
	var held weak.Pointer[labels.Matcher]
	*matcher = *literalset.NewFunctionMatcher(matcher.Type, matcher.Name, pattern, func(value string) bool {
		mutex.Lock()
		compiled := held.Value()
		if compiled == nil {
			compiled, _ = literalset.NewMatcher(labels.MatchRegexp, "", pattern) // It has been compiled before.
			held = weak.Make(compiled)
		}
		mutex.Unlock()
		return compiled.Matches(value)
	})
}
