package operator

import (
	"slices"
	"sync"

	"panedb/internal/budget"
	"panedb/internal/store"
	"panedb/internal/topology"
)

const (
	// lateChangeCacheBytes bounds the lists of late changes that are kept.
	lateChangeCacheBytes = 128 << 20
	// keptEpochCount is the number of newest epochs whose lists are kept: 2 to 3 minutes.
	keptEpochCount = 64
)

// lateChangeCache keeps the late changes between recent epochs. Those between distant
// epochs are a chain of kept lists, so the store lists and names each change only once.
type lateChangeCache struct {
	lists *budget.Cache[lateChangeKey, *lateChanges]
	// stripes, by partition, make concurrent units wait for one read.
	stripes [64]lateChangeStripe
}

type lateChangeStripe struct {
	mutex sync.Mutex
	keys  []lateChangeKey
}

type lateChangeKey struct {
	partition topology.PartitionID
	from      topology.Epoch
}

func newLateChangeCache(memory *budget.Budget) *lateChangeCache {
	return &lateChangeCache{lists: budget.NewCache[lateChangeKey, *lateChanges](memory, "late-changes", lateChangeCacheBytes)}
}

// addList also removes the lists of old epochs. It requires the mutex of stripe.
func (c *lateChangeCache) addList(stripe *lateChangeStripe, key lateChangeKey, changes *lateChanges) {
	stripe.keys = append(slices.DeleteFunc(stripe.keys, func(old lateChangeKey) bool {
		isOld := old.from.Number+keptEpochCount < changes.to.Number
		if isOld {
			c.lists.Remove(old)
		}
		return isOld || old == key
	}), key)
	const changeBytes = 32 // including its entries in byName
	c.lists.Put(key, changes, int64(changeBytes*len(changes.all)))
}

// findChain returns kept lists with every change up to maxTime between the epochs from and to, or nil.
func (c *lateChangeCache) findChain(partition topology.PartitionID, from, to topology.Epoch, maxTime int64) (chain changeChain) {
	key := c.findNewestKey(partition, from)
	for key.from != to {
		changes, found := c.lists.Get(key)
		if !found || key.from.Watermark < maxTime || changes.to.Number > to.Number {
			return nil
		}
		chain, key.from = append(chain, changes), changes.to
	}
	return chain
}

// findNewestKey returns the key of the last list that starts at or before epoch, if there is one.
func (c *lateChangeCache) findNewestKey(partition topology.PartitionID, epoch topology.Epoch) lateChangeKey {
	if _, found := c.lists.Get(lateChangeKey{partition, epoch}); found {
		return lateChangeKey{partition, epoch}
	}
	stripe, newest := c.getStripe(partition), lateChangeKey{partition: partition}
	stripe.mutex.Lock()
	defer stripe.mutex.Unlock()
	for _, key := range stripe.keys {
		if key.partition == partition && key.from.Number <= epoch.Number && key.from.Number > newest.from.Number {
			newest = key
		}
	}
	return newest
}

func (c *lateChangeCache) getStripe(partition topology.PartitionID) *lateChangeStripe {
	return &c.stripes[int(partition)%len(c.stripes)]
}

// getLateChanges returns at least the changes between from and the epoch of reader. The
// call keeps them too, in case they do not fit the cache.
func (c *call) getLateChanges(partition topology.PartitionID, reader *store.Reader, from topology.Epoch) (chain changeChain, err error) {
	cache := c.lateChanges
	stripe := cache.getStripe(partition)
	stripe.mutex.Lock()
	defer stripe.mutex.Unlock()
	if known, found := c.knownChanges.Load(lateChangeKey{partition, from}); found {
		return known.(changeChain), nil
	}
	for key := (lateChangeKey{partition, from}); key.from.Number < reader.Epoch().Number; key.from = chain[len(chain)-1].to {
		changes, found := cache.lists.Get(key)
		// A longer list is replaced, since shorter ones fit more chains.
		if !found || changes.to.Number > reader.Epoch().Number {
			changes = &lateChanges{to: reader.Epoch()}
			changes.all, err = reader.LateChanges(key.from)
			if err != nil {
				return nil, err
			}
			cache.addList(stripe, key, changes)
			c.sharedWork.addSelection(1, len(changes.all), lateChangeWeight)
		}
		chain = append(chain, changes)
	}
	c.knownChanges.Store(lateChangeKey{partition, from}, chain)
	return chain, nil
}
