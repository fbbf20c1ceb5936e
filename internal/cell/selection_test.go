package cell

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
)

func TestExtendedSelectionEqualsANewOne(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, projection := range []Projection{
		{},
		{Regroup: true, Grouping: []string{"zone"}},
		{Regroup: true, Filter: []*labels.Matcher{labels.MustNewMatcher(labels.MatchRegexp, "zone", "1.")}},
	} {
		index := &groupIndex{}
		var groups []labels.Labels
		extended := newSelection(&projection, index, groups)
		for range 100 {
			for range random.IntN(5) {
				groups = append(groups, labels.FromStrings("id", fmt.Sprint(random.Uint32()), "zone", fmt.Sprint(random.IntN(40))))
			}
			extended = extended.extend(&projection, groups)
			expected := newSelection(&projection, index, groups)
			require.Equal(t, expected.labels, extended.labels)
			require.Equal(t, expected.offsets, extended.offsets)
			require.Equal(t, expected.sources, extended.sources)
		}
		require.NotEmpty(t, extended.sources)
	}
}
