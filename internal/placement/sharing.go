package placement

// sharing describes how a set of summaries overlaps. The summaries of a metric
// divide one scan per pane, and those of one window also the window function.
type sharing map[string]*metricSharing

type metricSharing struct {
	// wholeSeries is the series count of the largest known summary, and
	// totalSeries the sum over the set.
	wholeSeries, totalSeries float64
	windowSeries             map[windowKey]float64
	// cpuPerSeries caches getCPUPerSeries. It is 0 after a change.
	cpuPerSeries float64
}

// addSummary adds a summary of a metric with about wholeSeries series.
func (s sharing) addSummary(v *vertex, seriesCount, wholeSeries int) {
	m := s[v.metrics]
	if m == nil {
		m = &metricSharing{windowSeries: map[windowKey]float64{}}
		s[v.metrics] = m
	}
	m.wholeSeries, m.cpuPerSeries = max(m.wholeSeries, float64(wholeSeries), float64(seriesCount)), 0
	m.totalSeries += float64(seriesCount)
	m.windowSeries[v.getWindowKey()] += float64(seriesCount)
}

// getCPUPerSeries returns a summary's part of the shared work of one pane, per series.
func (s sharing) getCPUPerSeries(v *vertex) float64 {
	m := s[v.metrics]
	if m == nil || m.totalSeries == 0 {
		return scanCPU + windowCPU
	}
	if m.cpuPerSeries == 0 {
		// Series counts are integers, so the order of the map does not change their sum.
		windowSeries := 0.0
		for _, series := range m.windowSeries {
			windowSeries += min(series, m.wholeSeries)
		}
		m.cpuPerSeries = (scanCPU*min(m.totalSeries, m.wholeSeries) + windowCPU*windowSeries) / m.totalSeries
	}
	return m.cpuPerSeries
}

// measureMetrics sets the series count of each metric to that of its largest known summary.
func (r *round) measureMetrics() {
	r.metricSeries = map[string]int{}
	for v, o := range r.offers {
		r.metricSeries[v.metrics] = max(r.metricSeries[v.metrics], o.size.seriesCount)
	}
}

// getDemandSharing returns the overlap of the demands. Every plan that serves them
// scans their series once, so candidates are priced by it and not by the present
// plan, which would make their prices depend on each other.
func (r *round) getDemandSharing() sharing {
	result := sharing{}
	for _, d := range r.demands {
		if !d.isRule() {
			result.addSummary(d.need, d.size.seriesCount, r.metricSeries[d.need.metrics])
		}
	}
	return result
}

// getPlanSharing returns the overlap of maintained summaries, by which the nodes
// divide the time that they measure.
func (r *round) getPlanSharing(members []*vertex) sharing {
	result := sharing{}
	for _, v := range members {
		result.addSummary(v, r.getSize(v).seriesCount, r.metricSeries[v.metrics])
	}
	return result
}
