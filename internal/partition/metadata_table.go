package partition

import (
	"cmp"
	"container/heap"
	"container/list"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
)

// Bounds of the metadata table. They decide the result of Apply, so they are equal on all replicas.
const (
	maxMetadataBytes = 8 << 20
	// While the entries that are not the newest of their family exceed reservedVariantBytes,
	// a full table evicts those of the family that has most. Otherwise it evicts its oldest entry.
	reservedVariantBytes = 1 << 20
	// maxLegacyVariants entries of a family are kept by commands of kindLegacyMetadata.
	maxLegacyVariants = 8
)

type metadataFamily struct {
	name    string
	entries []*list.Element // of metadataTable.queue, oldest first
	// variantBytes is the size of all entries but the last.
	variantBytes, heapIndex int
}

// familyHeap implements heap.Interface. Its first family has the most variantBytes.
type familyHeap []*metadataFamily

func (h *familyHeap) Len() int { return len(*h) }

func (h *familyHeap) Less(left, right int) bool {
	first, second := (*h)[left], (*h)[right]
	return cmp.Or(second.variantBytes-first.variantBytes, strings.Compare(first.name, second.name)) < 0
}

func (h *familyHeap) Swap(left, right int) {
	families := *h
	families[left], families[right] = families[right], families[left]
	families[left].heapIndex, families[right].heapIndex = left, right
}

func (h *familyHeap) Push(family any) { *h = append(*h, family.(*metadataFamily)) }

func (h *familyHeap) Pop() any {
	*h = slices.Delete(*h, len(*h)-1, len(*h))
	return nil
}

// metadataTable is a bounded set of entries.
type metadataTable struct {
	// generations is shared by the tables of a replica.
	generations *atomic.Pointer[MetadataGenerations]

	mutex                   sync.RWMutex
	queue                   list.List // of *MetricMetadata, oldest first
	families                map[string]*metadataFamily
	familiesBySize          familyHeap
	members                 map[MetricMetadata]bool
	sizeBytes, variantBytes int
}

func newMetadataTable() *metadataTable {
	t, generations := &metadataTable{families: map[string]*metadataFamily{}, members: map[MetricMetadata]bool{}}, new(MetadataGenerations)
	for index := range generations {
		generations[index] = rand.Uint32()
	}
	t.generations = new(atomic.Pointer[MetadataGenerations])
	t.generations.Store(generations)
	return t
}

func getEntry(element *list.Element) *MetricMetadata { return element.Value.(*MetricMetadata) }

func (t *metadataTable) selectMissing(entries []MetricMetadata) []MetricMetadata {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return slices.DeleteFunc(slices.Clone(entries), func(entry MetricMetadata) bool { return t.members[entry] })
}

// addEntries applies a command of kind. Those before kindMetadata3 evict only by age.
func (t *metadataTable) addEntries(entries []MetricMetadata, kind byte) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	generations := *t.generations.Load()
	evictFrom := func(family *metadataFamily) {
		generations[getFamilyGroup(family.name)]++
		t.removeOldestEntry(family)
	}
	for _, entry := range entries {
		if t.members[entry] {
			continue
		}
		if family := t.appendEntry(&entry); kind == kindLegacyMetadata && len(family.entries) > maxLegacyVariants {
			evictFrom(family)
		}
		for t.sizeBytes > maxMetadataBytes {
			if kind >= kindMetadata3 && t.variantBytes > reservedVariantBytes {
				evictFrom(t.familiesBySize[0])
			} else {
				evictFrom(t.families[getEntry(t.queue.Front()).Family])
			}
		}
	}
	t.generations.Store(&generations)
}

// evictOldestEntry returns the size of the entry.
func (t *metadataTable) evictOldestEntry() (sizeBytes int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry, generations := getEntry(t.queue.Front()), *t.generations.Load()
	generations[getFamilyGroup(entry.Family)]++
	t.removeOldestEntry(t.families[entry.Family])
	t.generations.Store(&generations)
	return entry.GetSize()
}

func (t *metadataTable) appendEntry(entry *MetricMetadata) *metadataFamily {
	family := t.families[entry.Family]
	if family == nil {
		family = &metadataFamily{name: entry.Family, heapIndex: len(t.familiesBySize)}
		t.families[entry.Family] = family
		heap.Push(&t.familiesBySize, family)
	} else {
		t.addVariantBytes(family, getEntry(family.entries[len(family.entries)-1]).GetSize())
	}
	family.entries, t.members[*entry] = append(family.entries, t.queue.PushBack(entry)), true
	t.sizeBytes += entry.GetSize()
	return family
}

func (t *metadataTable) removeOldestEntry(family *metadataFamily) {
	entry := t.queue.Remove(family.entries[0]).(*MetricMetadata)
	t.sizeBytes -= entry.GetSize()
	delete(t.members, *entry)
	if family.entries[0], family.entries = nil, family.entries[1:]; len(family.entries) > 0 {
		t.addVariantBytes(family, -entry.GetSize())
	} else {
		delete(t.families, family.name)
		heap.Remove(&t.familiesBySize, family.heapIndex)
	}
}

func (t *metadataTable) addVariantBytes(family *metadataFamily, sizeBytes int) {
	family.variantBytes, t.variantBytes = family.variantBytes+sizeBytes, t.variantBytes+sizeBytes
	heap.Fix(&t.familiesBySize, family.heapIndex)
}

func (t *metadataTable) listEntries(name string) (entries []MetricMetadata) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if name == "" {
		for element := t.queue.Front(); element != nil; element = element.Next() {
			entries = append(entries, *getEntry(element))
		}
	} else if family := t.families[name]; family != nil {
		for _, element := range family.entries {
			entries = append(entries, *getEntry(element))
		}
	}
	return entries
}
