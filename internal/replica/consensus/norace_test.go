//go:build !race

package consensus

const defaultSeedCount = 50
