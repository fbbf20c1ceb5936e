package summary

import (
	"container/list"
	"context"
	"sync"
)

// slots holds one semaphore per class.
type slots [classCount]*stackSemaphore

func newSlots() (result slots) {
	for class, count := range slotCounts {
		result[class] = &stackSemaphore{freeCount: count}
	}
	return result
}

// acquire waits for a slot of a class and returns the function that frees it.
func (s *slots) acquire(ctx context.Context, class class) (release func(), err error) {
	if err := s[class].acquire(ctx); err != nil {
		return nil, err
	}
	return s[class].release, nil
}

// stackSemaphore admits the newest waiter first. Under overload the oldest one
// is about to time out, so admitting it would start work that is then canceled,
// and no rebuild would ever finish (journal/cold-start.md).
type stackSemaphore struct {
	mutex     sync.Mutex
	freeCount int64
	waiters   list.List // of chan struct{}, closed to pass a slot
}

func (s *stackSemaphore) acquire(ctx context.Context) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	s.mutex.Lock()
	if s.freeCount > 0 {
		s.freeCount--
		s.mutex.Unlock()
		return nil
	}
	granted := make(chan struct{})
	waiter := s.waiters.PushFront(granted)
	s.mutex.Unlock()
	select {
	case <-granted:
		return nil
	case <-ctx.Done():
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	select {
	case <-granted:
		return nil
	default:
		s.waiters.Remove(waiter)
		return ctx.Err()
	}
}

func (s *stackSemaphore) release() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if newest := s.waiters.Front(); newest != nil {
		close(s.waiters.Remove(newest).(chan struct{}))
	} else {
		s.freeCount++
	}
}
