package epoch

import (
	"slices"

	"panedb/internal/coordinator/metadata"
	"panedb/internal/topology"
)

// Durations in milliseconds.
const (
	// minRetention is the span that a size limit never deletes.
	minRetention = 3_600_000
	// maxRetentionStep is the longest step of the watermark that retention follows at once.
	maxRetentionStep = 3_600_000
	// maxRecordingDelay is the time for which the inputs of a recording rule's step stay after the lateness window has passed it.
	maxRecordingDelay = 1_800_000
	// minCutoffDecrease keeps a clock that is slewed from lowering the cutoff, which invalidates all tiles.
	minCutoffDecrease = 60_000
)

// NearSizeLimit is the Report.SizeCutoff of a node that needs no expiry, but has no room for more history.
const NearSizeLimit = 1

// setRetention sets the retention fields of the next epoch, whose other fields are set.
func (d *Driver) setRetention(next *metadata.Opened, now int64) {
	next.RetentionCutoff, next.RetentionLag = d.opened.RetentionCutoff, d.getRetentionLag(next.Watermark, now)
	retention, isKnown := d.getLongestRetention()
	// An epoch of cluster version 1 has no Retention, and does not record whether a size limit has set its cutoff.
	next.IsSizeLimited = d.opened.IsSizeLimited || (d.opened.Retention == 0 && d.opened.RetentionCutoff != 0)
	if isKnown {
		next.Retention = retention
	}
	if d.calibratedRound == 0 {
		return
	}
	// An import into a new cluster precedes the first watermark, and only the size limit applies to it.
	newest, minSpan := d.getClock(now), next.Lateness+topology.LookbackDelta
	var cutoff int64
	if next.Watermark != 0 {
		newest = next.Watermark
		if isKnown {
			cutoff = max(min(newest-next.RetentionLag, d.getClock(now))-max(retention, minSpan), 0)
			cutoff = d.keepRuleInputs(cutoff, max(retention, minSpan), next)
		}
	}
	timeCutoff := cutoff
	if d.sizeCutoff > NearSizeLimit {
		cutoff = max(cutoff, LimitSizeCutoff(d.sizeCutoff, newest, next.Lateness))
	}
	if cutoff > next.RetentionCutoff || (cutoff < next.RetentionCutoff-minCutoffDecrease && isKnown && d.canLowerCutoff(next.IsSizeLimited, now)) {
		next.RetentionCutoff, next.IsSizeLimited = cutoff, cutoff > timeCutoff
	}
}

// LimitSizeCutoff returns the retention cutoff for a Report.SizeCutoff, which spares the span before newest that a size limit never deletes.
func LimitSizeCutoff(sizeCutoff, newest, lateness int64) int64 {
	return min(sizeCutoff, newest-max(minRetention, lateness+topology.LookbackDelta))
}

// keepRuleInputs delays the cutoff of a retention, so that a recorded point is stored with the inputs
// that its step had at its own watermark. It never makes the cutoff decrease.
func (d *Driver) keepRuleInputs(cutoff, retention int64, next *metadata.Opened) int64 {
	inputAge := min(d.catalog.GetMaxRuleInputAge(), retention)
	if inputAge == 0 {
		return cutoff
	}
	return min(cutoff, max(cutoff+retention-inputAge-next.Lateness-maxRecordingDelay, next.RetentionCutoff))
}

// canLowerCutoff reports whether the cluster may accept samples before the current cutoff again.
// Each partition deletes what its own last cutoff has hidden, so all must have the same one. A
// cutoff that a size limit has set stays until every node has room.
func (d *Driver) canLowerCutoff(isSizeLimited bool, now int64) bool {
	lacksBarrier := func(group groupState) bool { return group.barrier < d.opened.Number }
	mayBeFull := func(m *member) bool { return m.report.SizeCutoff != 0 || (m.report.Round == 0 && !m.isDead(now)) }
	return !slices.ContainsFunc(d.groups[1:], lacksBarrier) && (!isSizeLimited || !slices.ContainsFunc(d.memberList, mayBeFull))
}

// getRetentionLag returns the RetentionLag of the next epoch. A long downtime and a wrong clock look
// alike, and a deletion cannot be undone, so after a jump of the watermark the cutoff catches up at
// twice the rate of the monotonic clock. The skipped span holds no samples, so that costs no space.
func (d *Driver) getRetentionLag(nextWatermark, now int64) int64 {
	elapsed := now - max(d.openedAt, d.startedAt)
	// The time since a restored backup with recorded points is a downtime too: its unstored points still need their inputs.
	restoredTime := metadata.ParseTimeDocument(d.catalog.Documents[metadata.MinSettledTimeKey].Value)
	lag := d.opened.RetentionLag + nextWatermark - max(d.opened.Watermark, restoredTime) - 2*elapsed
	if (d.opened.LiveWatermark == 0 && restoredTime == 0) || lag <= d.getMaxRetentionStep() {
		return 0
	}
	return lag
}

// getMaxRetentionStep returns maxRetentionStep, or less if such a step would expire the inputs of unstored points.
// It leaves half of maxRecordingDelay for the points that the lateness window has passed before the step.
func (d *Driver) getMaxRetentionStep() int64 {
	inputAge := d.catalog.GetMaxRuleInputAge()
	if inputAge == 0 {
		return maxRetentionStep
	}
	retention, _ := d.getLongestRetention()
	return min(maxRetentionStep, max(retention-inputAge-max(d.opened.Lateness, topology.MaxLateness), maxRecordingDelay)-maxRecordingDelay/2)
}

// getLongestRetention returns the longest retention of any member. One that has not reported in
// this term counts with the committed retention. If there is none, the result is unknown.
func (d *Driver) getLongestRetention() (retention int64, isKnown bool) {
	retention, isKnown = d.config.Retention.Milliseconds(), true
	for _, member := range d.memberList {
		retention = max(retention, member.report.Retention)
		if member.report.Round == 0 {
			retention, isKnown = max(retention, d.opened.Retention), d.opened.Retention != 0
		}
	}
	return retention, isKnown
}
