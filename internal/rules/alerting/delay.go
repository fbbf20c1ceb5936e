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
	topology.Epoch
	receivedAt time.Time
}

// runPublicationLog records the publications that arrive while the evaluator is busy.
func (s *Service) runPublicationLog(ctx context.Context) {
	s.VisitEpochs(ctx, func(published topology.Published) { s.publications.addEpoch(published.Epoch, s.GetClock()) })
}

func (l *publicationLog) addEpoch(epoch topology.Epoch, now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if count := len(l.publications); count == 0 || l.publications[count-1].Watermark < epoch.Watermark {
		l.publications = append(l.publications[max(0, count+1-maxPublications):], publication{epoch, now})
	}
}

// findReceiveTime returns when the watermark reached eventTime or, with false, when it last moved.
func (l *publicationLog) findReceiveTime(eventTime int64) (receivedAt time.Time, found bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.publications) == 0 {
		return time.Time{}, false
	}
	index, _ := slices.BinarySearchFunc(l.publications, eventTime, func(p publication, eventTime int64) int { return cmp.Compare(p.Watermark, eventTime) })
	return l.publications[min(index, len(l.publications)-1)].receivedAt, index < len(l.publications)
}

// getEpochAt returns an epoch that this node had received by a time, or the zero value.
func (l *publicationLog) getEpochAt(clock time.Time) topology.Epoch {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, received := range slices.Backward(l.publications) {
		if !received.receivedAt.After(clock) {
			return received.Epoch
		}
	}
	return topology.Epoch{}
}

// getDueTime returns when a step of a rule became due on this node.
func (s *Service) getDueTime(state *alertRule, stepTime int64) time.Time {
	receivedAt, _ := s.publications.findReceiveTime(stepTime + state.rule.QueryOffset.Milliseconds())
	return receivedAt
}

// observeDelay records that the rule has applied a new step, or that the step has failed permanently.
func (s *Service) observeDelay(state *alertRule, stepTime int64) {
	observer := s.metrics.evaluationDelay
	if stepTime <= state.delayedThrough {
		observer = s.metrics.heldEvaluationDelay
	}
	observer.Observe(s.GetClock().Sub(s.getDueTime(state, stepTime)).Seconds())
}
