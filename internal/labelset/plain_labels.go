package labelset

import (
	"fmt"

	"github.com/prometheus/prometheus/model/labels"
)

// AppendPlainLabels appends the plain form of set, which is sorted by name.
// It panics if a name or value has 16 MiB or more.
func AppendPlainLabels(buffer []byte, set []labels.Label) []byte {
	for _, label := range set {
		buffer = appendText(appendText(buffer, label.Name), label.Value)
	}
	return buffer
}

// appendText is the inverse of LocateText.
func appendText(buffer []byte, text string) []byte {
	size := len(text)
	if size < 255 {
		return append(append(buffer, byte(size)), text...)
	}
	if size >= 1<<24 {
		panic(fmt.Sprintf("a label name or value of %d bytes exceeds the limit of the plain form", size))
	}
	return append(append(buffer, 255, byte(size), byte(size>>8), byte(size>>16)), text...)
}

// GetLabel returns the value of a label, or "".
func GetLabel(set []labels.Label, name string) string {
	for _, label := range set {
		if label.Name == name {
			return label.Value
		}
	}
	return ""
}
