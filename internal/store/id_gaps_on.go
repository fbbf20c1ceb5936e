//go:build seriesidgaps

package store

const skipsSeriesIDs = true
