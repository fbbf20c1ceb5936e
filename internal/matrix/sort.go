package matrix

import (
	"cmp"
	"slices"
	"unsafe"

	"panedb/internal/labelset"

	"github.com/prometheus/prometheus/model/labels"
)

// SortByLabels sorts indexes of sets in the order of labels.Compare, and equal sets by index.
//
// It is a radix sort. A comparison sort would read the long common prefixes of the sets, with
// a cache miss for each, at every one of its comparisons.
func SortByLabels(indexes []int, sets []labels.Labels) {
	items := make([]sortItem, len(indexes))
	for i, index := range indexes {
		items[i].index = index
	}
	labelSorter(unsafe.Slice((*string)(unsafe.Pointer(unsafe.SliceData(sets))), len(sets))).sortItems(items, 0, 0)
	for i, item := range items {
		indexes[i] = item.index
	}
}

// This fails to compile unless labels.Labels has the size of one string.
var _ = [1]bool{}[unsafe.Sizeof(labels.Labels{})-unsafe.Sizeof("")]

// labelSorter holds sets as they are in memory: each name and value is a text after its size.
type labelSorter []string

type sortItem struct {
	key   uint64
	index int
}

// A key is keyBytes of a text, padded with zeros, and then their number plus one, or
// continuedText if more follow. It is 0 after the last text.
const keyBytes, continuedText = 7, 9

func readKey(set string, offset, depth int) (key uint64) {
	if offset == len(set) {
		return 0
	}
	start, end := labelset.LocateText(set, offset)
	text := set[start+depth : end]
	for i := range min(len(text), keyBytes) {
		key |= uint64(text[i]) << (56 - 8*i)
	}
	return key | uint64(min(len(text)+1, continuedText))
}

// skipEqualTexts returns the offset of the first text, from offset on, that not all items have.
func (s labelSorter) skipEqualTexts(items []sortItem, offset int) int {
	common := s[items[0].index][offset:]
	for i := 1; i < len(items) && common != ""; i++ {
		set := s[items[i].index][offset:]
		if len(set) >= len(common) && set[:len(common)] == common {
			continue
		}
		length := 0
		for _, end := labelset.LocateText(common, 0); end <= len(set) && set[length:end] == common[length:end]; _, end = labelset.LocateText(common, length) {
			length = end
		}
		common = common[:length]
	}
	return offset + len(common)
}

// sortItems sorts items whose sets are equal before offset, and in depth bytes of the text there.
// It loops over the largest part, so its recursion is logarithmic in the number of items.
func (s labelSorter) sortItems(items []sortItem, offset, depth int) {
	for len(items) > 1 {
		if depth == 0 {
			offset = s.skipEqualTexts(items, offset)
		}
		for i := range items {
			items[i].key = readKey(s[items[i].index], offset, depth)
		}
		slices.SortFunc(items, func(a, b sortItem) int { return cmp.Compare(a.key, b.key) })
		var largest []sortItem
		for rest := items; len(rest) > 0; {
			count := 1
			for count < len(rest) && rest[count].key == rest[0].key {
				count++
			}
			switch part := rest[:count]; {
			case count == 1:
			case part[0].key == 0:
				slices.SortFunc(part, func(a, b sortItem) int { return a.index - b.index })
			case 2*count > len(items):
				largest = part
			default:
				nextOffset, nextDepth := s.skipKey(part[0], offset, depth)
				s.sortItems(part, nextOffset, nextDepth)
			}
			rest = rest[count:]
		}
		items = largest
		if len(items) > 0 {
			offset, depth = s.skipKey(items[0], offset, depth)
		}
	}
}

// skipKey returns the position after the key of item.
func (s labelSorter) skipKey(item sortItem, offset, depth int) (nextOffset, nextDepth int) {
	if uint8(item.key) == continuedText {
		return offset, depth + keyBytes
	}
	_, end := labelset.LocateText(s[item.index], offset)
	return end, 0
}
