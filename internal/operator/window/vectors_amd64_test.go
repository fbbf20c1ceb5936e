package window

import (
	"math/rand/v2"
	"testing"
)

func TestVectorKernelsEqualPortableKernels(t *testing.T) {
	if !useVectors {
		t.Skip("the CPU has no AVX-512")
	}
	defer func() { useVectors = true }()
	random := rand.New(rand.NewPCG(3, 3))
	for range 20000 {
		c := generateCase(random, Rate, Rate, Increase, Delta, Minimum, Maximum)
		useVectors = false
		expected := c.evaluate()
		useVectors = true
		requireEqualPoints(t, c, expected, c.evaluate())
	}
}

func BenchmarkPortableKernel(b *testing.B) {
	defer func(previous bool) { useVectors = previous }(useVectors)
	useVectors = false
	BenchmarkKernel(b)
}
