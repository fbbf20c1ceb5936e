package arena

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestElementsKeepTheirValuesAcrossSlabs(t *testing.T) {
	const count = 34 * slabSize / 40
	var elements Arena[[5]uint64]
	defer elements.Free()
	for expected := uint32(1); expected <= count; expected++ {
		reference := elements.Allocate()
		if reference != expected || *elements.Get(reference) != [5]uint64{} {
			t.Fatalf("allocation %d returned reference %d with %v", expected, reference, *elements.Get(reference))
		}
		*elements.Get(reference) = [5]uint64{0: uint64(reference), 4: uint64(reference)}
	}
	for reference := range uint32(count + 1) {
		if actual := *elements.Get(reference); actual != [5]uint64{0: uint64(reference), 4: uint64(reference)} {
			t.Fatalf("reference %d holds %v", reference, actual)
		}
	}
	require.Equal(t, count, elements.Count())
	require.Equal(t, count*40, elements.Size())
}
