package pair

// deduplicateLegacyRun is ClassifyImportedRun before topology.ClusterVersion6, whose replay must save the same samples.
// It refuses nothing, and takes timestamps for proof of another sender.
func (t *Tracker) deduplicateLegacyRun(run *ImportedRun, flush func()) []int {
	writer := run.getWriter()
	if writer == 0 && t.findLiveSender(run.Series) == 0 {
		return nil
	}
	flush()
	writers := t.writers.observeSender(run.Series, writer, true) // The call of ClassifyImportedRun may have evicted the series.
	isPair := writer != 0 && writers.sender == SeveralSenders
	equal, doubled, _ := t.compareRun(run, isPair && writers.isImported)
	if isPair {
		return append(equal, doubled...)
	}
	return doubled
}
