package batch

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"unicode/utf8"

	"github.com/prometheus/common/model"

	"panedb/internal/serieskey"
)

// The flags that set LabelLimits, as refusals name them.
const (
	FlagMaxLabels          = "--max-labels-per-series"
	FlagMaxLabelNameBytes  = "--max-label-name-length"
	FlagMaxLabelValueBytes = "--max-label-value-length"
)

// MaxLabelBytes is the longest name or value that labels.Labels can represent.
const MaxLabelBytes = 1<<24 - 1

// LabelLimits bounds the labels of a new series.
type LabelLimits struct {
	MaxLabels          int
	MaxLabelNameBytes  int
	MaxLabelValueBytes int
}

// FormatLabelLimits admits every label set that can be stored.
var FormatLabelLimits = LabelLimits{MaxLabels: math.MaxInt, MaxLabelNameBytes: MaxLabelBytes, MaxLabelValueBytes: MaxLabelBytes}

var errNoMetricName = errors.New("the series has no __name__ label")

// ValidateKey checks the key of a series that is about to be created. It
// returns the reason for refusing it and the details, or a nil error.
func (l LabelLimits) ValidateKey(key []byte) (Reason, error) {
	var previousName []byte
	labelCount, hasMetricName := 0, false
	isKnownUTF8 := isASCII(key)
	for name, value, rest, ok := serieskey.Next(key); ok; name, value, rest, ok = serieskey.Next(rest) {
		if reason, err := l.validateLabel(previousName, name, value); err != nil {
			return reason, err
		}
		if !isKnownUTF8 && (!utf8.Valid(name) || !utf8.Valid(value)) {
			return InvalidLabels, fmt.Errorf("label %.64q is not valid UTF-8", name)
		}
		hasMetricName = hasMetricName || string(name) == model.MetricNameLabel
		previousName = name
		labelCount++
	}
	if labelCount > l.MaxLabels {
		return TooManyLabels, fmt.Errorf("%d labels, and %s is %d", labelCount, FlagMaxLabels, l.MaxLabels)
	}
	if !hasMetricName {
		return InvalidLabels, errNoMetricName
	}
	return 0, nil
}

func (l LabelLimits) validateLabel(previousName, name, value []byte) (Reason, error) {
	switch {
	case len(name) == 0:
		return InvalidLabels, errors.New("a label name is empty")
	case len(name) > l.MaxLabelNameBytes:
		return LabelTooLong, fmt.Errorf("label name %.64q has %d bytes, and %s is %d",
			name, len(name), FlagMaxLabelNameBytes, l.MaxLabelNameBytes)
	case len(value) > l.MaxLabelValueBytes:
		return LabelTooLong, fmt.Errorf("the value of label %.64q has %d bytes, and %s is %d",
			name, len(value), FlagMaxLabelValueBytes, l.MaxLabelValueBytes)
	case bytes.Equal(name, previousName):
		return InvalidLabels, fmt.Errorf("label %.64q occurs twice", name)
	}
	return 0, nil
}

func isASCII(text []byte) bool {
	var bits uint64
	for ; len(text) >= 8; text = text[8:] {
		bits |= binary.LittleEndian.Uint64(text)
	}
	for _, character := range text {
		bits |= uint64(character)
	}
	return bits&0x8080808080808080 == 0
}
