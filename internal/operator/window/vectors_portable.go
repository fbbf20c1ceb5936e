//go:build !amd64

package window

// These functions process a prefix of their input with vector instructions, and
// return where the portable code continues. See vectors_amd64.go.

func (k *Kernel) computeFactorVectors(*samples) bool { return false }

func (k *Kernel) extrapolateVectors(_ []float64, _ int, _ []int32, _, _ int, _ []float64) bool {
	return false
}

func skipNonDecreasing([]float64) int { return 1 }

func reduceKeyVectors([]float64, int64) (largest int64, done int) { return nanKey, 0 }

func prefersVectors(int) bool { return false }

func unpackVectors(_, _ []float64, _ []float32, _ []byte, _, _ float64) {}

func packColumnVectors(_ []int32, _, _ []float64, _, _, _ float64) (isExact, hasRun bool) {
	return false, false
}

func (x *extension) extrapolateRowVectors(_, _, _ []float64, _ float64) int { return 0 }

func sumLaneVectors(*laneWindows, *samples, bool) bool { return false }

func skipLiveVectors([]float64) int { return 0 }
