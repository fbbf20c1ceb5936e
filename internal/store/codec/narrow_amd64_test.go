package codec

import "testing"

func TestDecodingWithoutAVX512(t *testing.T) {
	defer func(previous bool) { hasAVX512 = previous }(hasAVX512)
	hasAVX512 = false
	t.Run("ranges", TestBatchDecodesEveryRangeBitForBit)
	t.Run("magnitudes", TestBatchDecodesDifferencesOfEveryMagnitude)
	t.Run("mutations", TestMutatedBatchesStayWithinTheOutput)
}
