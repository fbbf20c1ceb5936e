package store

type lateSeriesSample struct {
	timestamp int64
	id        SeriesID
}

// combineLateSamples returns one change per series, ascending by ID. It overwrites samples.
func combineLateSamples(samples []lateSeriesSample) []LateChange {
	if len(samples) == 0 {
		return nil
	}
	changes := make([]LateChange, 0, len(samples))
	for _, sample := range sortByID(samples) {
		if last := len(changes) - 1; last >= 0 && changes[last].ID == sample.id {
			changes[last].MinTime, changes[last].MaxTime = min(changes[last].MinTime, sample.timestamp), max(changes[last].MaxTime, sample.timestamp)
		} else {
			changes = append(changes, LateChange{sample.id, sample.timestamp, sample.timestamp})
		}
	}
	return changes
}

// sortByID is a radix sort, because every pane close of a burst sorts hundreds of
// thousands of samples. The result is samples or a new slice.
func sortByID(samples []lateSeriesSample) []lateSeriesSample {
	var usedBits SeriesID
	for _, sample := range samples {
		usedBits |= sample.id
	}
	sorted := make([]lateSeriesSample, len(samples))
	for shift := 0; usedBits>>shift != 0; shift += 8 {
		var offsets [256]int
		for _, sample := range samples {
			offsets[uint8(sample.id>>shift)]++
		}
		total := 0
		for digit, count := range offsets {
			offsets[digit], total = total, total+count
		}
		for _, sample := range samples {
			digit := uint8(sample.id >> shift)
			sorted[offsets[digit]] = sample
			offsets[digit]++
		}
		samples, sorted = sorted, samples
	}
	return samples
}
