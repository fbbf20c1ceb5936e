package harness

import (
	"fmt"
	"time"

	"github.com/prometheus/common/model"
)

const (
	startsAtAnnotation, endsAtAnnotation = "panedb_starts_at", "panedb_ends_at"
	firstStartsAtAnnotation              = "panedb_first_starts_at"
	pausesAnnotation                     = "panedb_pauses"
	// maxLateDuration is how long a late firing may outlast the delivery of its end.
	maxLateDuration = 10 * time.Minute
)

// RestoreTrueTimes moves the true times of a late firing from the annotations of posted to its fields.
// It fails if a posted time precedes the true one, or is too late for a notification that was sent by sentBy.
func RestoreTrueTimes(posted model.Alert, sentBy time.Time) (model.Alert, error) {
	restored := posted
	for _, field := range []struct {
		annotation model.LabelName
		value      *time.Time
		limit      time.Time
	}{{startsAtAnnotation, &restored.StartsAt, sentBy}, {endsAtAnnotation, &restored.EndsAt, sentBy.Add(maxLateDuration)}} {
		text, found := posted.Annotations[field.annotation]
		if !found {
			continue
		}
		trueTime, err := time.Parse(time.RFC3339, string(text))
		if err != nil || !field.value.After(trueTime) || field.value.After(field.limit) {
			return posted, fmt.Errorf("%v has the time %v, expected one after its %s=%q and through %v", posted.Labels, field.value, field.annotation, text, field.limit)
		}
		*field.value, restored.Annotations = trueTime, restored.Annotations.Clone()
		delete(restored.Annotations, field.annotation)
	}
	if text, found := posted.Annotations[firstStartsAtAnnotation]; found { // Like the others, it depends on when the firings were sent.
		if firstStart, err := time.Parse(time.RFC3339, string(text)); err != nil || !firstStart.Before(restored.StartsAt) {
			return posted, fmt.Errorf("%v has %s=%q, expected a time before its start %v", posted.Labels, firstStartsAtAnnotation, text, restored.StartsAt)
		}
		restored.Annotations = restored.Annotations.Clone()
		delete(restored.Annotations, firstStartsAtAnnotation)
		delete(restored.Annotations, pausesAnnotation)
	}
	return restored, nil
}
