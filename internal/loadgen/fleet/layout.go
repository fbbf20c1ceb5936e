package fleet

import (
	"slices"
	"strings"
)

type label struct{ name, pattern string }

// slot is one series of a scrape, without the values of the target's fields.
type slot struct {
	labels []label // Sorted by name.
	model  model
}

// getPattern returns "" if the slot lacks the label name.
func (s slot) getPattern(name string) string {
	for _, l := range s.labels {
		if l.name == name {
			return l.pattern
		}
	}
	return ""
}

// withLabel returns a copy of s in which the label name has pattern.
func (s slot) withLabel(name, pattern string) slot {
	s.labels = slices.DeleteFunc(slices.Clone(s.labels), func(l label) bool { return l.name == name })
	index, _ := slices.BinarySearchFunc(s.labels, name, func(l label, name string) int { return strings.Compare(l.name, name) })
	s.labels = slices.Insert(s.labels, index, label{name, pattern})
	return s
}

// layout is the list of series that a class of targets exposes.
type layout struct {
	index  int // In Fleet.layouts.
	slots  []slot
	models []model // Parallel to slots, dense for the encoder.
	// inPod is parallel to slots. These series have a field of the pod, so they end with the pod.
	inPod          []bool
	podSeriesCount int
}

func (f *Fleet) addLayout(slots []slot) *layout {
	if f.HasNativeHistograms {
		slots = appendNativeHistograms(slots)
	}
	for index := 0; f.memberName != "" && index < len(slots); index++ {
		slots[index] = slots[index].withLabel(MemberLabel, memberField)
	}
	l := &layout{index: len(f.layouts), slots: slots}
	for _, s := range slots {
		inPod := slices.ContainsFunc(s.labels, func(l label) bool { return hasPodField(l.pattern) })
		if inPod {
			l.podSeriesCount++
		}
		l.models = append(l.models, s.model)
		l.inPod = append(l.inPod, inPod)
	}
	f.layouts = append(f.layouts, l)
	return l
}

// slotList accumulates slots. Lists of labels, such as common, alternate names and patterns.
type slotList struct {
	slots  []slot
	common []string
}

// addSeries appends a slot with the labels of l.common and pairs.
func (l *slotList) addSeries(name string, m model, pairs ...string) {
	all := []label{{"__name__", name}}
	for pair := range slices.Chunk(slices.Concat(l.common, pairs), 2) {
		all = append(all, label{pair[0], pair[1]})
	}
	slices.SortFunc(all, func(a, b label) int { return strings.Compare(a.name, b.name) })
	l.slots = append(l.slots, slot{all, m})
}

// addMetrics appends one slot for each of the space-separated names, at levels that fall by a
// factor of 3 from one name to the next.
func (l *slotList) addMetrics(prefix, names string, m model, pairs ...string) {
	for _, name := range strings.Fields(names) {
		l.addSeries(prefix+name, m, pairs...)
		m.level /= 3
	}
}

// withLabels calls add with extra labels in common.
func (l *slotList) withLabels(add func(), extra ...string) {
	count := len(l.common)
	l.common = append(l.common, extra...)
	add()
	l.common = l.common[:count]
}

func newConstant(level float64) model { return model{kind: constantKind, level: level} }

func newInteger(kind valueKind, level, noise float64) model {
	return model{kind: kind, level: level, noise: noise, multiplier: 1, divisor: 1}
}

func newCounter(rate float64) model { return newInteger(counterKind, rate, 0) }

func newGauge(level, noise float64) model { return newInteger(gaugeKind, level, noise) }

func (m model) withDivisor(divisor float64) model { m.divisor = divisor; return m }

func (m model) withMultiplier(multiplier float64) model { m.multiplier = multiplier; return m }

func (m model) withTraffic() model { m.followsTraffic = true; return m }

func (m model) withFault(f fault, scale float64) model { m.fault, m.faultScale = f, scale; return m }
