package waiting

import (
	"cmp"
	"math"
	"slices"

	"panedb/internal/topology"
)

// Durations in milliseconds.
const (
	// faultMargin is how far the timestamp of a sample that a fault delays can be from the fault's published times.
	faultMargin = topology.PaneWidth
	// Refused writes under maxRefusalInterval apart are one refusal. Prometheus retries every 5 s.
	maxRefusalInterval = 10_000
	// maxFailoverDuration exceeds the outage that the loss of one node is published as.
	maxFailoverDuration = 2 * topology.PaneWidth
	// maxEpochDistance is the longest time without an epoch that the published faults still cover.
	maxEpochDistance = maxFailoverDuration + topology.PaneWidth
)

// span is the times from start to end.
type span struct{ start, end int64 }

// spans is disjoint, ascending and immutable.
type spans []span

func (s spans) withSpan(added span) (merged spans) {
	for index, next := range s {
		if next.start > added.end {
			return append(append(merged, added), s[index:]...)
		} else if next.end < added.start {
			merged = append(merged, next)
		} else {
			added = span{min(added.start, next.start), max(added.end, next.end)}
		}
	}
	return append(merged, added)
}

func (s spans) withoutSpansBefore(time int64) spans {
	for len(s) > 0 && s[0].end < time {
		s = s[1:]
	}
	return s
}

// findSpan returns the zero span if none contains the time.
func (s spans) findSpan(time int64) span {
	if index := slices.IndexFunc(s, func(next span) bool { return next.start <= time && time <= next.end }); index >= 0 {
		return s[index]
	}
	return span{}
}

// nodeLoss is the span in which a node was unreachable. It has taken no write after detectedAt.
type nodeLoss struct {
	span
	node       topology.NodeID
	detectedAt int64
	hasEnded   bool
}

// Faults is what a node knows about the faults of the cluster that can have delayed samples. Its
// times are on the cluster clock. The zero value knows nothing, and a copy is independent of its original.
type Faults struct {
	// published holds the timestamps of the samples that a published fault can have delayed. delaying
	// adds the times at which a node was unreachable, because a request to it hangs until its timeout.
	published, delaying spans
	// pauses holds the times that count toward no timeout: outages, and uninterrupted refusals of writes.
	pauses spans
	// longOutages holds those over maxFailoverDuration.
	longOutages spans
	// nodeLosses is immutable.
	nodeLosses []nodeLoss
	// These are as of the last epoch.
	watermark, faultEnd, refusedAt int64
	// startedAt is the time of the first epoch. The node itself was unreachable before it.
	startedAt int64
	// observedAt is the time of the last epoch.
	observedAt int64
}

// ObserveEpoch takes each newest epoch, at the time now.
func (f *Faults) ObserveEpoch(published topology.Published, cluster *topology.Map, now int64) {
	if f.observedAt != 0 && now-f.observedAt > maxEpochDistance { // The node itself has been paused or cut off.
		absence := span{f.watermark - faultMargin, now}
		f.nodeLosses = append(slices.Clip(f.nodeLosses), nodeLoss{span: absence, detectedAt: now, hasEnded: true})
	}
	f.startedAt, f.observedAt = cmp.Or(f.startedAt, now), now
	fault := published.Fault
	if cluster.ClusterVersion < topology.ClusterVersion6 { // Any fault can be a refusal.
		fault.RefusedAt = fault.End
	}
	if fault.RefusedAt > f.refusedAt {
		if fault.RefusedAt-f.refusedAt < maxRefusalInterval {
			f.pauses = f.pauses.withSpan(span{f.refusedAt, fault.RefusedAt})
		}
		f.refusedAt = fault.RefusedAt
	}
	if fault.End > f.faultEnd {
		delayed := span{max(fault.Watermark, min(f.watermark, fault.End)) - faultMargin, fault.End + faultMargin}
		f.published, f.delaying = f.published.withSpan(delayed), f.delaying.withSpan(delayed)
		f.faultEnd = fault.End
	}
	for _, outage := range fault.Outages {
		if outage.End != 0 {
			f.pauses = f.pauses.withSpan(span{outage.Start, outage.End})
		}
		if outage.End-outage.Start > maxFailoverDuration {
			f.longOutages = f.longOutages.withSpan(span{outage.Start - faultMargin, outage.End})
		}
	}
	f.observeNodes(cluster, span{published.Watermark - faultMargin, now})
	f.watermark = published.Watermark
	for _, list := range []*spans{&f.published, &f.delaying, &f.pauses, &f.longOutages} {
		*list = list.withoutSpansBefore(published.GetSettledTime())
	}
}

// observeNodes adds present to the faults if a node is unreachable.
func (f *Faults) observeNodes(cluster *topology.Map, present span) {
	losses := slices.DeleteFunc(slices.Clone(f.nodeLosses), func(loss nodeLoss) bool { return loss.hasEnded && present.end-loss.end >= Timeout })
	for i, loss := range losses {
		node, isMember := cluster.Nodes[loss.node]
		losses[i].hasEnded = loss.hasEnded || !isMember || node.Alive
	}
	for id, node := range cluster.Nodes {
		if node.Alive {
			continue
		} else if index := slices.IndexFunc(losses, func(loss nodeLoss) bool { return loss.node == id && !loss.hasEnded }); index >= 0 {
			losses[index].end = present.end
		} else {
			// The published fault has begun at the last epoch that the node took part in.
			start := cmp.Or(f.published.findSpan(present.start).start, present.start)
			losses = append(losses, nodeLoss{span: span{start, present.end}, node: id, detectedAt: present.end})
		}
		f.delaying = f.delaying.withSpan(present)
	}
	f.nodeLosses = losses
}

// canSilence reports whether a fault that goes on, or ended under Timeout before now, can have stopped a sender before its sample
// at timestamp. A sender that has delivered since the loss of a node does not depend on that node. interval is 0 if it is unknown.
func (f *Faults) canSilence(timestamp, interval, now int64) bool {
	return now-f.published.findSpan(timestamp).end < Timeout || timestamp < f.startedAt && now-f.startedAt < Timeout ||
		slices.ContainsFunc(f.nodeLosses, func(loss nodeLoss) bool {
			return loss.start <= timestamp && now-loss.end < Timeout && (interval == 0 || timestamp-interval <= loss.detectedAt+faultMargin)
		})
}

// measureServingTime returns the part of the time from since to now in which senders could write.
func (f *Faults) measureServingTime(since, now int64) int64 {
	duration := now - since
	for _, pause := range f.pauses {
		duration -= max(0, min(pause.end, now)-max(pause.start, since))
	}
	return duration
}

// GetRetryStart returns the time after which every step that reads samples waits, or math.MaxInt64. After
// an outage of the whole service, the senders' retries can hold series that no saved sample predicts.
func (f *Faults) GetRetryStart(now int64) int64 {
	for _, outage := range f.longOutages {
		if now-outage.end < Timeout {
			return outage.start
		}
	}
	return math.MaxInt64
}
