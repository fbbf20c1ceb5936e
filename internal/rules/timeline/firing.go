package timeline

import "math"

// notEnded is the end of a firing that continues.
const notEnded = math.MaxInt64

// firing is the times [start, end) at which an alert fires.
type firing struct {
	activeAt, start, end int64
}

func (f firing) overlaps(other firing) bool { return f.start < other.end && other.start < f.end }

func (f firing) withEnd(end int64) firing {
	f.end = end
	return f
}

func listFirings(phases []Phase) (firings []firing) {
	wasFiring := false
	for _, phase := range phases {
		if phase.State == Firing && !wasFiring {
			firings = append(firings, firing{phase.ActiveAt, phase.FiredAt, notEnded})
		} else if phase.State != Firing && wasFiring {
			firings[len(firings)-1].end = phase.Since
		}
		wasFiring = phase.State == Firing
	}
	return firings
}

// listCorrections returns the notifications that take Alertmanager from the notified firings of an alert to the
// recomputed ones. Both ascend, and cover the steps through a time. An element with the end notEnded is a start.
//
// A recomputed firing that overlaps a notified one is the same firing with corrected times, and pages nobody again.
// Any other is sent in full. Alertmanager keeps only the last notification of an alert, so the present state comes last.
func listCorrections(notified, recomputed []firing, through int64) (corrections []firing) {
	var open firing // The notified firing that has no end yet, or zero.
	if count := len(notified); count > 0 && notified[count-1].end == notEnded {
		open = notified[count-1]
	}
	for _, next := range recomputed {
		for len(notified) > 0 && notified[0].end <= next.start {
			notified = notified[1:]
		}
		isNew := len(notified) == 0 || !notified[0].overlaps(next)
		if !isNew {
			notified = notified[1:]
		}
		switch {
		case next.end == notEnded && (len(corrections) > 0 || open.end != notEnded):
			return append(corrections, next)
		case next.end == notEnded:
			return nil
		case isNew:
			corrections = append(corrections, next.withEnd(notEnded), next)
		case next.overlaps(open):
			corrections = append(corrections, next)
		}
		if next.overlaps(open) {
			open = firing{}
		}
	}
	if open.end == notEnded { // The saved samples do not give that firing.
		corrections = append(corrections, open.withEnd(through))
	}
	return corrections
}
