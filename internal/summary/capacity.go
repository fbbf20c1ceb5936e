package summary

import (
	"sync"
	"time"
)

// capacityInterval is how long, at least, other consumers must need memory before summaries give it up.
// A burst of writes or one large rule must not demote the plan.
const capacityInterval = 20 * time.Second

// capacity is the most memory that summaries could have held in the current and the previous capacityInterval.
type capacity struct {
	mutex                       sync.Mutex
	startedAt                   time.Time
	currentBytes, previousBytes int64
}

// observe records the bytes that summaries could hold now, and returns the capacity.
func (c *capacity) observe(bytes int64) int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Since(c.startedAt) >= capacityInterval {
		c.startedAt, c.currentBytes, c.previousBytes = time.Now(), 0, c.currentBytes
	}
	c.currentBytes = max(c.currentBytes, bytes)
	return max(c.currentBytes, c.previousBytes)
}

// getMemoryLimit returns Config.SummaryMemory, or less if stored series and writes need the
// node's budget. Summaries can be rebuilt, but a sender that is refused for long loses samples.
func (s *Service) getMemoryLimit() int64 {
	heldBytes := s.owner.liveAccount.GetUsedBytes() + s.graphBytes.Load()
	capacityBytes := s.capacity.observe(heldBytes + s.config.Budget.GetIdleFreeBytes())
	// The overhead applies at once, because no refusal keeps it within the memory limit meanwhile.
	return min(s.config.SummaryMemory, max(capacityBytes-s.config.Budget.GetOverheadBytes(), 0))
}
