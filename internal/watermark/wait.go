package watermark

// Wait is what keeps the watermark from advancing. docs/epochs.md lists the values.
type Wait string

// The values of Wait.
const (
	WaitScrapes         Wait = "scrapes"
	WaitPartitions      Wait = "partitions"
	WaitSenders         Wait = "senders"
	WaitBacklog         Wait = "backlog"
	WaitSlowProducers   Wait = "slow-producers"
	WaitRefusedRequest  Wait = "refused-request"
	WaitHistory         Wait = "history"
	WaitClockJump       Wait = "clock-jump"
	WaitRestoredSenders Wait = "restored-senders"
)

// Describe completes the sentence "The watermark waits for".
func (w Wait) Describe() string {
	return map[Wait]string{
		WaitScrapes:         "the next scrapes of the fleet",
		WaitPartitions:      "a partition to take writes",
		WaitSenders:         "senders to retry after a fault in the last 100 s",
		WaitBacklog:         "the rest of a backlog",
		WaitSlowProducers:   "producers that do not gain on the clock, because writes are slow or most producers are behind",
		WaitRefusedRequest:  "the retry of a request that got 503",
		WaitHistory:         "more of the history that this new cluster is loading",
		WaitClockJump:       "a sample that confirms a jump of the clock",
		WaitRestoredSenders: "the senders of a restored backup, for 100 s after the first has written",
	}[w]
}

// limit is the highest watermark that a Wait allows.
type limit struct {
	watermark int64
	wait      Wait
}

func (l *limit) lowerTo(watermark int64, wait Wait) {
	if watermark < l.watermark {
		*l = limit{watermark, wait}
	}
}

// GetWait returns what limited the watermark at the last Observation.
func (m *Machine) GetWait() Wait { return m.wait }

// getBacklogWait takes the Progress with the result of getEffectiveHold.
func (m *Machine) getBacklogWait(progress *Progress) Wait {
	switch {
	case m.state.LiveWatermark == 0:
		return WaitHistory
	case progress.hold < progress.getHoldWithoutSlowProducers():
		return WaitSlowProducers
	case m.isBlockingSender:
		return WaitRefusedRequest
	case m.faults.isOpen:
		return WaitSenders
	}
	return WaitBacklog
}
