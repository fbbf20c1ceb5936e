package operator

// scanCause says why series were scanned over their whole windows, not read from a lookahead.
type scanCause uint8

const (
	causeRebuild scanCause = iota
	causeCorrection
	// causeFunction is a function that no lookahead serves.
	causeFunction
	// causeSteps is steps that span too much time, pass the watermark or read expired samples.
	causeSteps
	causeFirstCall
	causeDelay
	// causeWindow is a few series with a width or a window end that their lookahead lacks until its next recording.
	causeWindow
	causeOldEpoch
	causeFullCache
	// causeRows is single runs that were recorded too late, or that hold unsupported samples.
	causeRows
	scanCauseCount
)

var scanCauseNames = [scanCauseCount]string{
	"rebuild", "correction", "function", "steps", "first-call", "delay", "window", "old-epoch", "full-cache", "rows",
}

// getUncachedCause returns the scanCause of a unit of f that uses no cached shard.
func (f *family) getUncachedCause() scanCause {
	switch {
	case f.mode == rebuildMode:
		return causeRebuild
	case f.mode == correctionMode:
		return causeCorrection
	case f.state == nil:
		return causeFullCache
	}
	return causeOldEpoch
}
