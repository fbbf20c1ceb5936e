package timeline

import (
	"math"
	"slices"
)

// NotEnded is the End of a firing that continues.
const NotEnded = math.MaxInt64

// minPagedDuration is how long, in milliseconds, an alert must fire to be in a page of an Alertmanager with the default
// group_wait and group_interval. Alertmanager pages only the alerts that are firing when it flushes their group.
const minPagedDuration = 330_000

// FiringTimes is the times [Start, End) at which an alert fires.
type FiringTimes struct {
	ActiveAt, Start, End int64
}

func (f FiringTimes) overlaps(other FiringTimes) bool {
	return f.Start < other.End && other.Start < f.End
}

func (f FiringTimes) withEnd(end int64) FiringTimes {
	f.End = end
	return f
}

func (f FiringTimes) getDuration(through int64) int64 { return min(f.End, through) - f.Start }

// mayBeUnpaged reports that a recomputed firing is longer than all notified ones that overlap it, and that those may have been too short to page.
func mayBeUnpaged(recomputed FiringTimes, notified []FiringTimes, through int64) bool {
	return !slices.ContainsFunc(notified, func(sent FiringTimes) bool {
		return sent.overlaps(recomputed) && sent.getDuration(through) >= min(recomputed.getDuration(through), minPagedDuration)
	})
}

func listFirings(phases []Phase) (firings []FiringTimes) {
	wasFiring := false
	for _, phase := range phases {
		if phase.State == Firing && !wasFiring {
			firings = append(firings, FiringTimes{phase.ActiveAt, phase.FiredAt, NotEnded})
		} else if phase.State != Firing && wasFiring {
			firings[len(firings)-1].End = phase.Since
		}
		wasFiring = phase.State == Firing
	}
	return firings
}

// findOpenFiring returns the zero value unless the last of firings has no end.
func findOpenFiring(firings []FiringTimes) FiringTimes {
	if count := len(firings); count > 0 && firings[count-1].End == NotEnded {
		return firings[count-1]
	}
	return FiringTimes{}
}

// listCorrections returns the notifications that take Alertmanager from the notified firings of an alert to the
// recomputed ones. Both ascend, and cover the steps through a time. An element with the end NotEnded is a start.
// sent replaces notified: it has each of recomputed with the times that Alertmanager has last received for it.
//
// A recomputed firing that overlaps a notified one is the same firing with corrected times, and pages nobody again, unless
// mayBeUnpaged. Any other is sent in full. Alertmanager keeps only the last notification of an alert, so the present state comes last.
func listCorrections(notified, recomputed []FiringTimes, through int64) (corrections, sent []FiringTimes) {
	open := findOpenFiring(notified)
	for _, next := range recomputed {
		for len(notified) > 0 && notified[0].End <= next.Start {
			notified = notified[1:]
		}
		isNew, sentTimes := mayBeUnpaged(next, notified, through), next
		if len(notified) > 0 && notified[0].overlaps(next) {
			if !isNew {
				sentTimes = notified[0]
			}
			notified = notified[1:]
		}
		switch {
		case next.End == NotEnded && (isNew || len(corrections) > 0 || open.End != NotEnded):
			return append(corrections, next), append(sent, next)
		case next.End == NotEnded: // Its resends have the corrected start.
			return nil, append(sent, next)
		case isNew:
			corrections = append(corrections, next.withEnd(NotEnded), next)
		case next.overlaps(open):
			corrections, sentTimes = append(corrections, next), next
		}
		if sent = append(sent, sentTimes); next.overlaps(open) {
			open = FiringTimes{}
		}
	}
	if open.End == NotEnded { // The saved samples do not give that firing.
		corrections = append(corrections, open.withEnd(through))
	}
	return corrections, sent
}
