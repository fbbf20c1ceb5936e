package summary

import (
	"container/list"
	"context"
	"sync"

	"panedb/internal/operator"
	"panedb/internal/topology"
)

// A fan-out to all partitions needs a slot on every node, so the fan-outs of all
// nodes queue at each. Above maxSmallClusterSize nodes, one node therefore runs
// only wideSlotCount standard ones, and the nodes that serve them keep their order.
const (
	maxSmallClusterSize = 8
	wideSlotCount       = 2
)

// admissionOrder is the position of a new waiter among those for a slot.
type admissionOrder uint8

const (
	// newestFirst suits reads under overload. The oldest is about to time out, so
	// admitting it would start work that is then canceled, and no rebuild would ever
	// finish (journal/cold-start.md).
	newestFirst admissionOrder = iota
	// oldestFirst suits work that has no timeout, or that other nodes have begun.
	oldestFirst
)

func isLargeCluster(cluster *topology.Map) bool {
	return cluster != nil && len(cluster.Nodes) > maxSmallClusterSize
}

// getAdmissionOrder returns the order at the root of a fan-out, or at a node that serves or relays it.
func getAdmissionOrder(cluster *topology.Map, class class, isRoot bool) admissionOrder {
	if class == classWarmUp || class == classProbe || class == classExpensive || !isRoot && class >= classStandard && isLargeCluster(cluster) {
		return oldestFirst
	}
	return newestFirst
}

// getPriority returns the priority of a class on a node that serves it. In a large cluster a
// node's share of any rebuild is small enough to pass for a cheap query and overtake pane closes.
func getPriority(cluster *topology.Map, class class) operator.Priority {
	if class == classStandard && isLargeCluster(cluster) {
		return operator.PriorityRebuild
	}
	return priorities[class]
}

// choosePriority is getPriority, unless rebuilds have filled the slots of their class while
// warm-ups run. Their first milliseconds would then starve the work that ends the overload.
func (s *Service) choosePriority(class class) operator.Priority {
	if (class == classCheap || class == classStandard) && s.serveSlots[class].countFree() == 0 && (s.serveSlots.isUsed(classWarmUp) || s.serveSlots.isUsed(classProbe)) {
		return operator.PriorityRebuild
	}
	return getPriority(s.config.View.Map(), class)
}

// slots holds one semaphore per class.
type slots [classCount]*orderedSemaphore

func newSlots() (result slots) {
	for class, count := range slotCounts {
		result[class] = &orderedSemaphore{freeCount: count}
	}
	return result
}

// acquire waits for a slot of a class and returns the function that frees it.
func (s *slots) acquire(ctx context.Context, class class, order admissionOrder) (release func(), err error) {
	if err := s[class].acquire(ctx, order); err != nil {
		return nil, err
	}
	return s[class].release, nil
}

func (s *slots) isUsed(class class) bool { return s[class].countFree() < slotCounts[class] }

// orderedSemaphore admits waiters from the front of its list.
type orderedSemaphore struct {
	mutex     sync.Mutex
	freeCount int64
	waiters   list.List // of chan struct{}, closed to pass a slot
}

func (s *orderedSemaphore) acquire(ctx context.Context, order admissionOrder) error {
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
	if order == oldestFirst {
		s.waiters.MoveToBack(waiter)
	}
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

func (s *orderedSemaphore) countFree() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.freeCount
}

func (s *orderedSemaphore) release() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if next := s.waiters.Front(); next != nil {
		close(s.waiters.Remove(next).(chan struct{}))
	} else {
		s.freeCount++
	}
}
