package fanout

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"panedb/internal/budget"
	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/operator"
	"panedb/internal/syncutil"
	"panedb/internal/topology"
)

const (
	// A dictionary is checked at random intervals of one to two times dictionaryCheckInterval, so that
	// few are replaced at once. It is replaced if a third of its groups were unused since the last check.
	dictionaryCheckInterval = 90 * time.Second
	dictionarySweepInterval = time.Second
	// The dictionaries that no tiles share may take 1/dictionaryMemoryDivisor of the node's budget.
	dictionaryMemoryDivisor = 16
	dictionaryOverheadBytes = 512
)

// dictionaryCache holds the cell.Dictionary of each summary whose groups this node has recently
// received. Without one, a reply carries all labels again; no result depends on it.
type dictionaryCache struct {
	account  *budget.Account
	maxBytes int64
	// receivedBytes is the size of the tables since the last sweep. Their labels may have entered dictionaries.
	receivedBytes atomic.Int64

	mutex   sync.Mutex
	entries map[compiler.Fingerprint]*cachedDictionary
}

type cachedDictionary struct {
	*cell.Dictionary
	usedAt, checkAt time.Time
}

func (d *cachedDictionary) getBytes() int64 { return dictionaryOverheadBytes + d.GetUnsharedBytes() }

func newDictionaryCache(memory *budget.Budget) *dictionaryCache {
	c := &dictionaryCache{maxBytes: memory.GetLimit() / dictionaryMemoryDivisor, entries: map[compiler.Fingerprint]*cachedDictionary{}}
	c.account = memory.NewCacheAccount("group-dictionaries", func(bytes int64) { c.sweepEntries(time.Now(), c.account.GetUsedBytes()-bytes) })
	return c
}

func drawCheckTime(now time.Time) time.Time {
	return now.Add(dictionaryCheckInterval + rand.N(dictionaryCheckInterval))
}

// getDictionaryKey is equal for summaries that differ only in their windows, since those have nearly the same groups.
func getDictionaryKey(summary compiler.Summary) compiler.Fingerprint {
	isInWindow, isInString, previous := false, false, rune(0)
	summary.Local = strings.Map(func(character rune) rune {
		isInString = isInString != (character == '"' && previous != '\\')
		isInWindow, previous = !isInString && (character == '[' || isInWindow && character != ']'), character
		if isInWindow {
			return -1
		}
		return character
	}, summary.Local)
	return summary.Fingerprint()
}

func (c *dictionaryCache) getDictionary(fingerprint compiler.Fingerprint) *cell.Dictionary {
	now := time.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry := c.entries[fingerprint]
	if entry == nil {
		entry = &cachedDictionary{Dictionary: cell.NewDictionary(), checkAt: drawCheckTime(now)}
		c.entries[fingerprint] = entry
	}
	entry.usedAt = now
	return entry.Dictionary
}

// listDictionaries returns the dictionary of each request, or nil for one without steps.
func (c *dictionaryCache) listDictionaries(requests []operator.Request) []*cell.Dictionary {
	dictionaries := make([]*cell.Dictionary, len(requests))
	for i, request := range requests {
		if request.Steps.Count > 0 {
			dictionaries[i] = c.getDictionary(getDictionaryKey(request.Summary))
		}
	}
	return dictionaries
}

// sumLongLabelBytes takes a result of listDictionaries.
func sumLongLabelBytes(dictionaries []*cell.Dictionary) (bytes int64) {
	for _, dictionary := range dictionaries {
		if dictionary != nil {
			bytes += dictionary.GetLongLabelBytes()
		}
	}
	return bytes
}

// newReceivers returns a receiver for each dictionary that is not nil.
func newReceivers(dictionaries []*cell.Dictionary, sender topology.NodeID) []*cell.Receiver {
	receivers := make([]*cell.Receiver, len(dictionaries))
	for i, dictionary := range dictionaries {
		if dictionary != nil {
			receivers[i] = dictionary.NewReceiver(uint32(sender))
		}
	}
	return receivers
}

// recordTables sweeps early if tables of that size could soon take the cache far over its limit.
func (c *dictionaryCache) recordTables(bytes int64) {
	if c.receivedBytes.Add(bytes) > c.maxBytes/2 {
		c.sweepEntries(time.Now(), c.maxBytes)
	}
}

func (c *dictionaryCache) runSweepLoop(ctx context.Context) {
	for syncutil.Sleep(ctx, dictionarySweepInterval) {
		c.sweepEntries(time.Now(), c.maxBytes)
	}
}

// sweepEntries removes the dictionaries that fail their check, and then the least recently used ones beyond maxBytes.
func (c *dictionaryCache) sweepEntries(now time.Time, maxBytes int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.receivedBytes.Store(0)
	var totalBytes int64
	for fingerprint, entry := range c.entries {
		if now.After(entry.checkAt) {
			entry.checkAt = drawCheckTime(now)
			usedCount := entry.TakeUsage()
			if 3*usedCount < 2*entry.CountGroups() || now.Sub(entry.usedAt) > dictionaryCheckInterval {
				delete(c.entries, fingerprint)
				continue
			}
		}
		totalBytes += entry.getBytes()
	}
	if totalBytes > maxBytes {
		compareUse := func(a, b compiler.Fingerprint) int { return c.entries[a].usedAt.Compare(c.entries[b].usedAt) }
		for _, fingerprint := range slices.SortedFunc(maps.Keys(c.entries), compareUse) {
			if totalBytes > maxBytes {
				totalBytes -= c.entries[fingerprint].getBytes()
				delete(c.entries, fingerprint)
			}
		}
	}
	c.account.Set(max(totalBytes, 0))
}
