package history

import "slices"

// These checks read a cluster that was restored from a backup. They follow the final reads of its source.

func (c *Checker) checkRestored(answer *parsedAnswer, sample Sample, variant Variant) {
	c.Report.RestoredSamples++
	scrape, state := c.getSample(sample)
	sent := scrape.variants[variant]
	if sent.sentAt == 0 || sent.refusedAt != 0 || (state.firstPresentEpoch != 0 && state.variant != variant) {
		c.reportViolation(RuleBackup, "backup %d has variant %d of %+v, but its history is %+v, and the source showed %+v", answer.Query.Backup, variant, sample, sent, *state)
	}
}

func (c *Checker) checkNotRestored(answer *parsedAnswer, sample Sample) {
	for _, sent := range c.getScrape(sample.Scrape).variants {
		c.checkBackupPrecedes(answer.Query.Backup, sent.savedAt, sample)
	}
}

// checkBackupPrecedes requires that a backup that lacks sample began before savedAt, unless that is 0.
func (c *Checker) checkBackupPrecedes(backup int, savedAt int64, sample any) {
	if startedAt := c.backupStarts[backup]; savedAt != 0 && savedAt < startedAt {
		c.reportViolation(RuleBackup, "backup %d began at %s and lacks %+v, which was acknowledged at %s", backup, formatTime(startedAt), sample, formatTime(savedAt))
	}
}

// findSavedTime returns a time by which a sample of the final read was saved, or 0 if the record shows none. A
// deduplicated sample is only held. It is saved later, at the latest together with a newer sample of its series.
func (f *fleetState) findSavedTime(sample FleetSample) int64 {
	if !f.mayBeHeld[sample] {
		return f.finalReplyTimes[sample]
	}
	var newerReplyTimes []int64
	for other := range f.isSaved {
		if other.Sender == sample.Sender && other.Host == sample.Host && other.Metric == sample.Metric && f.GetTimestamp(other) > f.GetTimestamp(sample) {
			newerReplyTimes = append(newerReplyTimes, f.finalReplyTimes[other])
		}
	}
	if len(newerReplyTimes) == 0 {
		return 0
	}
	return max(f.finalReplyTimes[sample], slices.Min(newerReplyTimes))
}

// checkRestoredFleet takes the source's choice between the replicas of the Pair.
func (c *Checker) checkRestoredFleet(read *FleetRead) {
	restored := c.decodeFleetRead(read)
	for sample := range c.fleet.isSaved {
		key := c.fleet.getPoint(sample)
		if value, found := restored[key]; found && value == c.fleet.GetValue(sample) {
			c.Report.RestoredSamples++
			delete(restored, key)
		} else {
			c.checkBackupPrecedes(read.Backup, c.fleet.findSavedTime(sample), key)
		}
	}
	// The backlog of one replica can replace a sample of the other after the backup.
	for sample := range c.fleet.finalReplyTimes {
		if key := c.fleet.getPoint(sample); sample.Sender == Pair && restored[key] == c.fleet.GetValue(sample) {
			delete(restored, key)
		}
	}
	for key, value := range restored {
		c.reportViolation(RuleBackup, "backup %d has the value %v at %v, which the source lacks", read.Backup, value, key)
	}
}
