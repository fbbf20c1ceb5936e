package alerting

import (
	"strings"
	"unsafe"

	"panedb/internal/budget"
	"panedb/internal/rules/alertstore"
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

// listAnnotations returns the cached annotations of the rule's firing alerts, for its saved state. It requires the rule's mutex.
func (s *Service) listAnnotations(state *alertRule) (annotations []alertstore.Annotation) {
	for _, template := range state.rule.Annotations {
		if !strings.Contains(template, "query") {
			continue
		}
		for alert, start := range state.iterateNotifiedAlerts {
			key := annotationKey{alert.Key, start, template}
			if cached, found := s.annotationCache.Get(key); found {
				annotations = append(annotations, alertstore.Annotation{Key: alert.Key, FiredAt: key.firedAt, Time: cached.evaluationTime, Template: template, Text: cached.text})
			}
		}
	}
	return annotations
}

func (s *Service) restoreAnnotations(annotations []alertstore.Annotation) {
	for _, saved := range annotations {
		putAnnotation(s.annotationCache, annotationKey{saved.Key, saved.FiredAt, saved.Template}, cachedAnnotation{saved.Text, saved.Time})
	}
}

func putAnnotation(cache *budget.Cache[annotationKey, cachedAnnotation], key annotationKey, entry cachedAnnotation) {
	cache.Put(key, entry, int64(2*unsafe.Sizeof(key))+int64(len(key.templateText)+len(entry.text)))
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
		putAnnotation(e.annotationCache, cacheKey, cachedAnnotation{string(output.bytes), e.time})
	} else if cached, found := e.annotationCache.Get(cacheKey); found && ruleeval.IsTransient(err) && e.time-cached.evaluationTime <= max(maxAnnotationAge, definition.StepInterval) {
		output.bytes = output.bytes[:0]
		_, err = output.Write([]byte(cached.text))
	}
	return err
}
