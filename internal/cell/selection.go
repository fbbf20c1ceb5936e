package cell

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"weak"

	"panedb/internal/labelset"
)

// weakCache shares a value among its users, for as long as it has any.
type weakCache[Value any] struct {
	mutex  sync.Mutex
	values map[string]weak.Pointer[Value]
	// sweepLength is the length at which the collected values are removed.
	sweepLength int
}

func (c *weakCache[Value]) getOrCreate(key string, create func() *Value) *Value {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	value := c.values[key].Value()
	if value != nil {
		return value
	}
	if c.values == nil {
		c.values = map[string]weak.Pointer[Value]{}
	}
	if len(c.values) > c.sweepLength {
		maps.DeleteFunc(c.values, func(_ string, pointer weak.Pointer[Value]) bool { return pointer.Value() == nil })
		c.sweepLength = 2 * len(c.values)
	}
	value = create()
	c.values[key] = weak.Make(value)
	return value
}

func (c *weakCache[Value]) visitValues(visit func(*Value)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, pointer := range c.values {
		if value := pointer.Value(); value != nil {
			visit(value)
		}
	}
}

// regrouping holds the labels that one grouping gives the groups of a Dictionary, for all filters.
type regrouping struct {
	dictionary *Dictionary

	mutex sync.Mutex
	// numbers has, by source, the number in dictionary plus one, or 0 until a selection includes the source.
	numbers []int32
	// outputs is scratch space, by number in dictionary. It is zero between calls.
	outputs []int32
}

// addSources returns the output of each ascending source. It extends outputNumbers, which has the number of each output.
func (g *regrouping) addSources(source *Dictionary, projection *Projection, sources, outputNumbers []int32) (outputs, extended []int32) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.numbers = ensureLength(g.numbers, source.CountGroups())
	g.dictionary.update(func(writer *labelset.Writer) {
		var buffer []byte
		for _, number := range sources {
			if g.numbers[number] == 0 {
				g.numbers[number] = writer.Insert(source.GetSet(number).SelectLabels(&buffer, projection.keepsLabel)) + 1
			}
		}
	})
	g.outputs, outputs = ensureLength(g.outputs, g.dictionary.CountGroups()), make([]int32, len(sources))
	for output, number := range outputNumbers {
		g.outputs[number] = int32(output + 1)
	}
	for i := range sources {
		number := g.numbers[sources[i]] - 1
		if g.outputs[number] == 0 {
			outputNumbers = append(outputNumbers, number)
			g.outputs[number] = int32(len(outputNumbers))
		}
		outputs[i] = g.outputs[number] - 1
	}
	for _, number := range outputNumbers {
		g.outputs[number] = 0
	}
	return outputs, outputNumbers
}

// selector applies the filter and the grouping of a Projection to a Dictionary. The views of
// all histories of that dictionary share it, so labels are matched, regrouped and sorted once.
type selector struct {
	source      *Dictionary
	projection  Projection
	numberingID uint64
	// regrouping is nil unless the projection regroups. target has the labels of the outputs.
	regrouping *regrouping
	target     *Dictionary

	// mutex serializes the updates of selection.
	mutex     sync.Mutex
	selection atomic.Pointer[selection]

	rankMutex sync.Mutex
	ranks     labelRanks
}

// selection maps the output groups of a selector to the source groups that each merges.
// It is immutable. Its successors keep the indexes of the outputs.
type selection struct {
	// sourceCount is the number of groups of the source dictionary that it covers.
	sourceCount int
	// Output i has the labels with the number numbers[i], and merges sources[offsets[i]:offsets[i+1]].
	// Without a regrouping, offsets is nil and sources is numbers.
	numbers, offsets, sources []int32
}

func (d *Dictionary) getSelector(projection Projection) *selector {
	groupingKey := fmt.Sprintf("%t %q", projection.Without, projection.Grouping)
	return d.selectors.getOrCreate(fmt.Sprint(projection.Filter, projection.Regroup, groupingKey), func() *selector {
		s := &selector{source: d, projection: projection, numberingID: NewNumberingID(), target: d}
		s.selection.Store(&selection{})
		if projection.Regroup {
			s.regrouping = d.regroupings.getOrCreate(groupingKey, func() *regrouping { return &regrouping{dictionary: NewDictionary()} })
			s.target = s.regrouping.dictionary
			s.target.labels.Share()
		}
		return s
	})
}

// getSelection returns the selection of the present groups. Under churn
// there are new groups at every pane, so it reads only their labels.
func (s *selector) getSelection() *selection {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	old, sourceCount := s.selection.Load(), s.source.CountGroups()
	if old.sourceCount == sourceCount {
		return old
	}
	next := *old
	next.sourceCount = sourceCount
	if sources := s.source.findGroups(s.projection.Filter, old.sourceCount, sourceCount); s.regrouping == nil {
		next.numbers = append(old.numbers, sources...)
		next.sources = next.numbers
	} else if len(sources) > 0 {
		outputs, numbers := s.regrouping.addSources(s.source, &s.projection, sources, old.numbers)
		next.numbers = numbers
		next.offsets, next.sources = old.insertSources(len(numbers), sources, outputs)
	}
	s.selection.Store(&next)
	return &next
}

// getRanks returns the label order of the outputs of all selections so far.
func (s *selector) getRanks() labelRanks {
	s.rankMutex.Lock()
	defer s.rankMutex.Unlock()
	numbers := s.selection.Load().numbers
	// Large selections take their order from the dictionary, which sorts once for all of them.
	if len(numbers)-len(s.ranks) > s.target.CountGroups()/8 {
		s.ranks = s.target.getRanks().listRows(numbers)
	}
	s.ranks = s.ranks.extendTo(len(numbers), func(output int32) labelset.Set { return s.target.GetSet(numbers[output]) })
	return s.ranks
}

func (s *selection) getSources(output int) []int32 {
	if s.offsets == nil {
		return s.sources[output : output+1]
	}
	return s.sources[s.offsets[output]:s.offsets[output+1]]
}

// insertSources returns the arrays of a selection of outputCount outputs, in which outputs[i] also has added[i].
func (s *selection) insertSources(outputCount int, added, outputs []int32) (offsets, sources []int32) {
	offsets, sources = make([]int32, outputCount+1), make([]int32, len(s.sources)+len(added))
	for _, output := range outputs {
		offsets[output+1]++
	}
	// offsets[output+1] becomes the index of the output's first added source, and then its end.
	end := int32(0)
	for output := range outputCount {
		if output < len(s.numbers) {
			for _, source := range s.getSources(output) {
				sources[end], end = source, end+1
			}
		}
		offsets[output+1], end = end, end+offsets[output+1]
	}
	for i, output := range outputs {
		sources[offsets[output+1]] = added[i]
		offsets[output+1]++
	}
	return offsets, sources
}

// listOutputs appends, ascending, the outputs that have a source for which isSelected is true.
func (s *selection) listOutputs(outputs []int32, isSelected func(source int32) bool) []int32 {
	for output := range s.numbers {
		if slices.ContainsFunc(s.getSources(output), isSelected) {
			outputs = append(outputs, int32(output))
		}
	}
	return outputs
}

// listCorrectedOutputs is listOutputs for the few sources that were corrected after an epoch.
func (s *selection) listCorrectedOutputs(h *History, epoch uint64) (outputs []int32) {
	for index, source := range s.sources {
		if !h.isCorrectedAfter(source, epoch) {
			continue
		}
		if s.offsets != nil {
			next, _ := slices.BinarySearch(s.offsets, int32(index+1))
			index = next - 1
		}
		outputs = append(outputs, int32(index))
	}
	return slices.Compact(outputs)
}
