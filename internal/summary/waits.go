package summary

import (
	"container/list"
	"time"

	"panedb/internal/tenant"
	"panedb/internal/work"
)

const (
	// longWait is a third of Grafana's timeout, since a query needs several scans in sequence.
	longWait = 10 * time.Second
	// A cold start ends its own overload within coldStartDuration.
	coldStartDuration = time.Minute
	// Fewer than minQueuedReads may be slow by themselves, as those of a dashboard over a month are.
	minQueuedReads = 32
)

// waitClass is the reads that wait for the same scans.
type waitClass struct {
	tenant tenant.ID
	tier   costTier
}

type classWaits struct {
	// admittedAt has the time.Time of each read, the oldest first.
	admittedAt list.List
	// minQueuedReads have had a longWait from longSince to longAt, with no break of congestionTimeout.
	longSince, longAt time.Time
}

// waitTracker measures the waits of a backlog, whose predictions assume that shared scans are nearly free. The zero value is empty.
type waitTracker struct{ classes map[waitClass]*classWaits }

func (t *waitTracker) addRead(class waitClass) *list.Element {
	if t.classes == nil {
		t.classes = map[waitClass]*classWaits{}
	}
	if t.classes[class] == nil {
		t.classes[class] = &classWaits{}
	}
	return t.classes[class].admittedAt.PushBack(time.Now())
}

func (t *waitTracker) removeRead(class waitClass, read *list.Element) {
	waits := t.classes[class]
	if waits.admittedAt.Remove(read); waits.admittedAt.Len() == 0 && time.Since(waits.longAt) > congestionTimeout {
		delete(t.classes, class)
	}
}

// checkWait refuses the read of a new query while a lasting overload delays its class. A query that has waited already goes on.
func (t *waitTracker) checkWait(class waitClass, age time.Duration) error {
	waits := t.classes[class]
	if waits == nil || waits.admittedAt.Len() < minQueuedReads {
		return nil
	}
	now, read := time.Now(), waits.admittedAt.Front()
	for range minQueuedReads - 1 {
		read = read.Next()
	}
	wait := now.Sub(read.Value.(time.Time))
	if wait < longWait {
		return nil
	}
	if now.Sub(waits.longAt) > congestionTimeout {
		waits.longSince = now
	}
	if waits.longAt = now; now.Sub(waits.longSince) < coldStartDuration || age > congestedDelay {
		return nil
	}
	return work.ErrOverloaded.Errorf("the cluster has been overloaded for %s, and similar scans have been waiting for %s; retry later", now.Sub(waits.longSince).Round(time.Second), wait.Round(time.Second))
}

// isOverloadLasting reports whether checkWait has reached coldStartDuration for any class, within congestionTimeout.
func (t *waitTracker) isOverloadLasting() bool {
	for _, waits := range t.classes {
		if time.Since(waits.longAt) < congestionTimeout && waits.longAt.Sub(waits.longSince) >= coldStartDuration {
			return true
		}
	}
	return false
}
