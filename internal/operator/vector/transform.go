package vector

import (
	"regexp"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/schema"

	"panedb/internal/labelset"
	"panedb/internal/wire"
)

// Transform rewrites a sorted label set in place. It is safe for concurrent use.
type Transform func(set []labels.Label) []labels.Label

// KeepAll is the identity Transform.
func KeepAll(set []labels.Label) []labels.Label { return set }

// DropName removes __name__, __type__ and __unit__.
func DropName(set []labels.Label) []labels.Label {
	return slices.DeleteFunc(set, func(label labels.Label) bool { return schema.IsMetadataLabel(label.Name) })
}

// NewGrouping returns the Transform of a "by" or "without" clause, which is
// also the one that gives the signature for "on" or "ignoring".
func NewGrouping(names []string, without bool) Transform {
	return func(set []labels.Label) []labels.Label {
		if without {
			set = DropName(set)
		}
		return filterNames(set, names, !without)
	}
}

// filterNames keeps only the labels in names if keep is set, else only the others.
func filterNames(set []labels.Label, names []string, keep bool) []labels.Label {
	result := set[:0]
	for _, label := range set {
		if slices.Contains(names, label.Name) == keep {
			result = append(result, label)
		}
	}
	return result
}

// NewRelabeling returns the Transform of label_replace or label_join, given its string arguments.
func NewRelabeling(function string, texts []string) (Transform, error) {
	if function == "label_join" {
		return NewLabelJoin(texts[0], texts[1], texts[2:])
	}
	return NewLabelReplace(texts[0], texts[1], texts[2], texts[3])
}

// trivialPatterns has the regular expressions that depend only on whether a value is empty.
var trivialPatterns = map[string]func(value string) bool{
	"":     func(value string) bool { return value == "" },
	".*":   func(string) bool { return true },
	"(.*)": func(string) bool { return true },
	".+":   func(value string) bool { return value != "" },
	"(.+)": func(value string) bool { return value != "" },
}

// NewLabelReplace returns the Transform of label_replace.
func NewLabelReplace(destination, replacement, source, pattern string) (Transform, error) {
	expression, err := regexp.Compile("^(?s:" + pattern + ")$")
	if err != nil {
		return nil, ErrInvalidArgument.Errorf("invalid regular expression in label_replace(): %s", pattern)
	}
	if !model.UTF8Validation.IsValidLabelName(destination) {
		return nil, ErrInvalidArgument.Errorf("invalid destination label name in label_replace(): %s", destination)
	}
	// Most calls copy a label or set a constant, which needs no regular expression.
	isCopy, isConstant := replacement == "$1" || replacement == "${1}", !strings.Contains(replacement, "$")
	if accepts := trivialPatterns[pattern]; accepts != nil && (isConstant || isCopy && expression.NumSubexp() == 1) {
		return func(set []labels.Label) []labels.Label {
			value := labelset.GetLabel(set, source)
			if !accepts(value) {
				return set
			} else if isConstant {
				value = replacement
			}
			return SetLabel(set, destination, value)
		}, nil
	}
	const maxReservedReferences = 8
	referenceCount := min(strings.Count(replacement, "$"), maxReservedReferences)
	return func(set []labels.Label) []labels.Label {
		value := labelset.GetLabel(set, source)
		match := expression.FindStringSubmatchIndex(value)
		if match == nil {
			return set
		}
		buffer := make([]byte, 0, len(replacement)+referenceCount*len(value))
		return SetLabel(set, destination, wire.BorrowString(expression.ExpandString(buffer, replacement, value, match)))
	}, nil
}

// NewLabelJoin returns the Transform of label_join.
func NewLabelJoin(destination, separator string, sources []string) (Transform, error) {
	for _, source := range sources {
		if !model.UTF8Validation.IsValidLabelName(source) {
			return nil, ErrInvalidArgument.Errorf("invalid source label name in label_join(): %s", source)
		}
	}
	if !model.UTF8Validation.IsValidLabelName(destination) {
		return nil, ErrInvalidArgument.Errorf("invalid destination label name in label_join(): %s", destination)
	}
	return func(set []labels.Label) []labels.Label {
		values := make([]string, len(sources))
		for i, source := range sources {
			values[i] = labelset.GetLabel(set, source)
		}
		return SetLabel(set, destination, strings.Join(values, separator))
	}, nil
}

// SetLabel sets a label, or removes it if value is empty.
func SetLabel(set []labels.Label, name, value string) []labels.Label {
	index, found := slices.BinarySearchFunc(set, name, func(label labels.Label, name string) int {
		return strings.Compare(label.Name, name)
	})
	switch {
	case found && value == "":
		return slices.Delete(set, index, index+1)
	case found:
		set[index].Value = value
	case value != "":
		return slices.Insert(set, index, labels.Label{Name: name, Value: value})
	}
	return set
}
