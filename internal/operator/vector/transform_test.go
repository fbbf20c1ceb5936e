package vector

import (
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
)

func TestTrivialPatternsEqualTheirRegularExpressions(t *testing.T) {
	for pattern := range trivialPatterns {
		for _, replacement := range []string{"", "constant", "$1", "${1}", "$2", "a$1"} {
			trivial, _ := NewLabelReplace("target", replacement, "source", pattern)
			general, _ := NewLabelReplace("target", replacement, "source", "(?:"+pattern+")")
			for _, value := range []string{"", "a", "a\nb", "\xff", "$1"} {
				set := SetLabel([]labels.Label{{Name: "target", Value: "old"}}, "source", value)
				if actual, expected := trivial(slices.Clone(set)), general(slices.Clone(set)); !slices.Equal(actual, expected) {
					t.Errorf("pattern %q, replacement %q, value %q: got %v, expected %v", pattern, replacement, value, actual, expected)
				}
			}
		}
	}
}
