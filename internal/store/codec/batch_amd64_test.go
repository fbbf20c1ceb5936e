package codec

import (
	"testing"

	"panedb/internal/longtest"
)

func TestFewerVectorInstructionsGiveEqualResults(t *testing.T) {
	longtest.Skip(t)
	defer func(avx512, avx2 bool) { hasAVX512, hasAVX2 = avx512, avx2 }(hasAVX512, hasAVX2)
	for _, feature := range []*bool{&hasAVX512, &hasAVX2} {
		*feature = false
		t.Run("kernels", TestKernelsEqualTheirPortableVersions)
		t.Run("ranges", TestBatchDecodesEveryRangeBitForBit)
		t.Run("magnitudes", TestBatchDecodesDifferencesOfEveryMagnitude)
		t.Run("scales", TestBatchDividesExactlyAtEveryScale)
		t.Run("integers", TestBatchDecodesIntegers)
		t.Run("mutations", TestMutatedBatchesStayWithinTheOutput)
	}
}
