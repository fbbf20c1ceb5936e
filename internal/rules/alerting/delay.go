package alerting

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"panedb/internal/topology"
)

// maxPublications bounds publicationLog. A step that is older counts from the oldest one.
const maxPublications = 240

// publicationLog holds when this node received each recent watermark. It is safe for concurrent use.
type publicationLog struct {
	mutex        sync.Mutex
	publications []publication
}

type publication struct {
	watermark  int64
	receivedAt time.Time
}

// runPublicationLog records the publications that arrive while the evaluator is busy.
func (s *Service) runPublicationLog(ctx context.Context) {
	s.VisitEpochs(ctx, func(published topology.Published) { s.publications.addWatermark(published.Watermark, s.GetClock()) })
}

func (l *publicationLog) addWatermark(watermark int64, now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if count := len(l.publications); count == 0 || l.publications[count-1].watermark < watermark {
		l.publications = append(l.publications[max(0, count+1-maxPublications):], publication{watermark, now})
	}
}

// getReceiveTime returns when the watermark reached eventTime. The log must not be empty.
func (l *publicationLog) getReceiveTime(eventTime int64) time.Time {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index, _ := slices.BinarySearchFunc(l.publications, eventTime, func(p publication, eventTime int64) int { return cmp.Compare(p.watermark, eventTime) })
	return l.publications[min(index, len(l.publications)-1)].receivedAt
}

// getDueTime returns when a step of a rule became due on this node.
func (s *Service) getDueTime(state *alertRule, stepTime int64) time.Time {
	return s.publications.getReceiveTime(stepTime + state.rule.QueryOffset.Milliseconds())
}

// observeDelay records that the rule has applied a new step, or that the step has failed permanently.
func (s *Service) observeDelay(state *alertRule, stepTime int64) {
	observer := s.metrics.evaluationDelay
	if stepTime <= state.delayedThrough {
		observer = s.metrics.heldEvaluationDelay
	}
	observer.Observe(s.GetClock().Sub(s.getDueTime(state, stepTime)).Seconds())
}
