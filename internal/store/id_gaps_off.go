//go:build !seriesidgaps

package store

// skipsSeriesIDs is set by the build tag seriesidgaps, with which any test, also of real processes, runs on IDs of over
// 32 bits. It is off because it costs a checkpoint per epoch with new series. Turn it on to test
// a change to code that holds IDs: see journal/series-ids.md.
const skipsSeriesIDs = false
