package alerting

import (
	"unsafe"

	"panedb/internal/rules/notifier"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/serieskey"
)

// maxAnnotationAge is how far, in milliseconds of event time, an alert's step can be ahead of its cached
// annotation, unless one interval is longer. An outage stops the steps too, so this limits only a query that keeps failing on its own.
const maxAnnotationAge = 300_000

// annotationKey identifies one annotation template in one firing of an alert.
type annotationKey struct {
	alertKey     serieskey.Hash
	firedAt      int64
	templateText string
}

// cachedAnnotation is the last complete output of an annotation template that calls query.
type cachedAnnotation struct {
	text           string
	evaluationTime int64
}

// executeAnnotation is executeTemplate for an annotation of current. After a transient query error it
// writes the cached output, if there is one, so that the error does not replace the text in Alertmanager.
func (e *expander) executeAnnotation(definition *ruleset.Rule, current *notifier.Alert, key templateKey, data any, output *limitedOutput) error {
	previousCallCount := e.queryCallCount
	err := e.executeTemplate(key, data, output)
	if e.queryCallCount == previousCallCount || current.FiredAt == 0 {
		return err
	}
	cacheKey := annotationKey{current.Key, current.FiredAt, key.text}
	if err == nil {
		entry := cachedAnnotation{string(output.bytes), e.time}
		e.annotationCache.Put(cacheKey, entry, int64(2*unsafe.Sizeof(cacheKey))+int64(len(key.text)+len(entry.text)))
	} else if cached, found := e.annotationCache.Get(cacheKey); found && ruleeval.IsTransient(err) && e.time-cached.evaluationTime <= max(maxAnnotationAge, definition.StepInterval) {
		output.bytes = output.bytes[:0]
		_, err = output.Write([]byte(cached.text))
	}
	return err
}
