//go:build race

package consensus

// A history runs on one goroutine, so the race detector only slows it.
const defaultSeedCount = 8
