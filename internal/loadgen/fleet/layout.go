package fleet

import (
	"slices"
	"strings"
)

// label is one label of a slot. Its value is the target's field, if any, followed by text.
type label struct {
	name  string
	field field
	text  string
}

// slot is one series of a scrape, without the values of the target's fields.
type slot struct {
	labels []label // Sorted by name.
	model  model
}

// layout is the list of series that a class of targets exposes.
type layout struct {
	slots  []slot
	models []model // Parallel to slots, dense for the encoder.
	// inPod is parallel to slots. These series carry the pod label, so they end with the pod.
	inPod        []bool
	hasPodSeries bool
	// podLifetime, in scrapes, is set so that replacedPerHour of all series are replaced per hour.
	podLifetime int64
}

func newLayout(slots []slot, interval int64) *layout {
	l := &layout{slots: slots}
	podSeries := 0
	for _, s := range slots {
		inPod := slices.ContainsFunc(s.labels, func(l label) bool { return l.field == podField })
		if inPod {
			podSeries++
		}
		l.models = append(l.models, s.model)
		l.inPod = append(l.inPod, inPod)
	}
	l.hasPodSeries = podSeries > 0
	hours := float64(max(podSeries, 1)) / float64(len(slots)) / replacedPerHour
	l.podLifetime = max(1, int64(hours*millisecondsPerHour)/interval/restartsPerPod) * restartsPerPod
	return l
}

// slotList accumulates slots that share the labels in common.
type slotList struct {
	slots  []slot
	common []label
}

func newSlotList(job string) *slotList {
	list := &slotList{common: []label{{"env", noField, "production"}, {"job", noField, job}}}
	for i, name := range TargetLabels {
		list.common = append(list.common, label{name: name, field: field(i)})
	}
	return list
}

// addSeries appends a slot. pairs alternates label names and values.
func (l *slotList) addSeries(name string, m model, pairs ...string) {
	all := append([]label{{"__name__", noField, name}}, l.common...)
	for i := 0; i < len(pairs); i += 2 {
		all = append(all, label{pairs[i], noField, pairs[i+1]})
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
func (l *slotList) withLabels(add func(), extra ...label) {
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
