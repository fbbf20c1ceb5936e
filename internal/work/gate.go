package work

import (
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"panedb/internal/budget"
)

const (
	// A query is warm while its last answer took under warmDuration.
	warmDuration = 2 * time.Second
	// A query that fails after wastedDuration has wasted work.
	wastedDuration = 10 * time.Second
	// Each of those takes wastePenalty from the limit, and each cold answer adds one.
	wastePenalty = 8
	minColdLimit = 16
	// The limit ends after limitDuration without a refusal or wasted work.
	limitDuration = time.Minute

	maxWarmBytes = 16 << 20
)

// Gate limits the cold queries that run at once, while their work is being wasted.
//
// A query passes the Queues of several nodes, several times. If thousands are under way,
// each gets a part of its work done and then times out, and none becomes cheap. With a
// limit they warm up a few at a time. A nil *Gate admits everything.
type Gate struct {
	queue *Queue
	warm  *budget.Cache[uint64, struct{}]

	mutex                sync.Mutex
	coldCount, coldLimit int
	limitedUntil         time.Time
}

// NewGate returns a Gate that begins to limit only while queue is saturated.
func NewGate(queue *Queue, memory *budget.Budget) *Gate {
	return &Gate{queue: queue, warm: budget.NewCache[uint64, struct{}](memory, "warm-queries", maxWarmBytes)}
}

// Run calls execute for the query with that text, or fails at once with ErrOverloaded.
func (g *Gate) Run(text string, execute func() error) (err error) {
	if g == nil {
		return execute()
	}
	key, start := xxh3.HashString(text), time.Now()
	_, isWarm := g.warm.Get(key)
	if !isWarm {
		if err := g.admitCold(); err != nil {
			return err
		}
	}
	defer func() {
		duration := time.Since(start)
		isWasted := err != nil && duration >= wastedDuration
		if isWasted {
			g.warm.Remove(key)
		} else if !isWarm && err == nil && duration < warmDuration {
			g.warm.Put(key, struct{}{}, 0)
		}
		if isWasted || !isWarm {
			g.recordOutcome(isWarm, isWasted, err == nil)
		}
	}()
	return execute()
}

func (g *Gate) admitCold() error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	now := time.Now()
	if now.Before(g.limitedUntil) && g.coldCount >= g.coldLimit {
		g.limitedUntil = now.Add(limitDuration)
		return ErrOverloaded.Errorf("the cluster is too busy to finish the query in time: this node runs %d new or slow queries; retry later", g.coldCount)
	}
	g.coldCount++
	return nil
}

func (g *Gate) recordOutcome(wasWarm, isWasted, isAnswered bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !wasWarm {
		g.coldCount--
	}
	now := time.Now()
	switch {
	case isAnswered:
		g.coldLimit++
	case isWasted && now.Before(g.limitedUntil):
		g.coldLimit, g.limitedUntil = max(min(g.coldLimit, 2*g.coldCount)-wastePenalty, minColdLimit), now.Add(limitDuration)
	case isWasted && g.queue.IsSaturated():
		g.coldLimit, g.limitedUntil = max(2*g.coldCount, minColdLimit), now.Add(limitDuration)
	}
}
