//go:build !amd64

package exactsum

func addRowVectors(*elements, []float64, int, []int32) (count int, isSupported bool) { return 0, false }

func addVectors(*elements, []float64) int { return 0 }

func convertVectors([]Fixed, []float64, uint64) int { return 0 }

func mergeVectors(_, _ *elements, _ float64) int { return 0 }

func roundVectors([]float64, *elements) int { return 0 }

func prefetchElements(*elements, int) {}
