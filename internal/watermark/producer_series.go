package watermark

// ListProducerSeries returns one series of each producer that Progress.Producers counts, apart by whether it is lagging.
func (t *Tracker) ListProducerSeries(request Request) (current, lagging []uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index := range t.producers {
		switch p := &t.producers[index]; {
		case !p.isTracked(request) || p.isSignedOff():
		case p.isLagging(request.Watermark):
			lagging = append(lagging, p.series)
		default:
			current = append(current, p.series)
		}
	}
	return current, lagging
}

// ListSilentSeries returns one series of each producer that Progress.Silent counts.
func (t *Tracker) ListSilentSeries() (series []uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, entry := range t.silent {
		series = append(series, entry.series)
	}
	return series
}

// ListAllSeries returns one series of each producer that CountProducers counts.
func (t *Tracker) ListAllSeries() []uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	series := make([]uint64, len(t.producers))
	for index := range t.producers {
		series[index] = t.producers[index].series
	}
	return series
}
