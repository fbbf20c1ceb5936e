package otlp

import (
	"math"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"
)

// The translation is not injective: a.b and a_b get one name, and 1 and "1" one value. The hashes
// of this file hold what it drops, so that a partition can tell a resend from another source.

// hashTexts and its callers must not change: stored series and replicated state depend on their results.
func hashTexts(hash uint64, texts ...string) uint64 {
	for _, text := range texts {
		hash = xxh3.HashStringSeed(text, hash)
	}
	return hash
}

func hashAttribute(name string, value pcommon.Value) uint64 {
	return xxh3.HashStringSeed(value.AsString(), xxh3.HashString(name))
}

// hashAmbiguousTypes tells apart the attributes of resources or scopes whose values have equal texts. It is 0 if each value has
// the type that its text most often has: an integer, a boolean, a fraction, a list, or else a string.
func hashAmbiguousTypes(attributes pcommon.Map, isIgnored func(name string) bool) (hash uint64) {
	for name, value := range attributes.All() {
		if isAmbiguousValue(value) && !isIgnored(name) {
			hash += hashTexts(uint64(value.Type()), name)
		}
	}
	return hash
}

func isAmbiguousValue(value pcommon.Value) bool {
	switch value.Type() {
	case pcommon.ValueTypeStr:
		text := value.Str()
		if text == "" || text[0] != '-' && (text[0] < '0' || text[0] > '9') {
			return text == "true" || text == "false" || strings.HasPrefix(text, "[")
		}
		integer, _ := strconv.ParseInt(text, 10, 64)
		number, err := strconv.ParseFloat(text, 64)
		return strconv.FormatInt(integer, 10) == text || err == nil && pcommon.NewValueDouble(number).AsString() == text
	case pcommon.ValueTypeDouble:
		return value.Double() == math.Trunc(value.Double()) || math.IsNaN(value.Double())
	}
	return value.Type() == pcommon.ValueTypeMap || value.Type() == pcommon.ValueTypeBytes
}

// attributeHashes ignore the order of attributes, and replica labels. ofSender is the part of all from those that can name a sender.
type attributeHashes struct{ all, ofSender uint64 }

func (h *attributeHashes) addAttribute(name string, translated translatedName, valueType pcommon.ValueType, text string) {
	if translated.isReplica {
		return
	}
	hash := hashPointAttribute(name, valueType, text)
	if h.all += hash; translated.canNameSender {
		h.ofSender += hash
	}
}

func (r *Request) hashPointAttributes(attributes pcommon.Map) (hashes attributeHashes) {
	for name, value := range attributes.All() {
		hashes.addAttribute(name, r.translateName(name), value.Type(), value.AsString())
	}
	return hashes
}

func hashPointAttribute(name string, valueType pcommon.ValueType, text string) uint64 {
	return hashTexts(uint64(valueType), name, text)
}

// computeFingerprint returns PointRows.Fingerprint. It omits the values that the labels have, so
// that consecutive points mostly have equal ones.
func (r *Request) computeFingerprint(p *point) uint64 {
	fingerprint := p.hash
	if p.metric.Type() == pmetric.MetricTypeSum && p.metric.Sum().IsMonotonic() {
		fingerprint++
	}
	if p.isDelta { // The deltas of one instrument add up, and their identities tell them apart.
		return max(fingerprint, 1)
	}
	for name, value := range p.data.Attributes().All() {
		if !r.translateName(name).isReplica {
			fingerprint += hashAttributeSource(name, value.Type(), value.Str())
		}
	}
	return max(fingerprint, 1)
}

// hashAttributeSource returns what an attribute adds to a fingerprint. text is empty unless the value is a string.
func hashAttributeSource(name string, valueType pcommon.ValueType, text string) uint64 {
	// An empty label is no part of the identity of a series.
	if valueType == pcommon.ValueTypeEmpty || valueType == pcommon.ValueTypeStr && text == "" {
		return 0
	}
	hash := hashTexts(uint64(valueType), name)
	if strings.Contains(text, valueSeparator) {
		hash = hashTexts(hash, text)
	}
	return hash
}

// Delta describes a data point with delta temporality.
type Delta struct {
	// Identity differs between the deltas of one series, and is equal for a resend.
	Identity uint64
	// CopyIdentity is Identity without the attributes that can name a replica of a pair; see Options.SenderLabels.
	CopyIdentity uint64
	// Duration is the number of milliseconds from the start to the timestamp of the rows, or -1 if the delta has no interval.
	Duration int64
	// Message is positive, and differs between the Metric messages of a request.
	Message uint64
	// HasSeveralWriters is set if the scope exports one stream once for each of several inputs.
	HasSeveralWriters bool
}

func (p *point) describeDelta(attributeHash uint64) Delta {
	start := p.start
	hashDelta := func(attributeHash uint64) uint64 {
		return hashTexts(p.hash+attributeHash+uint64(p.end), p.scope.Version(), strconv.FormatUint(uint64(start), 16))
	}
	delta := Delta{Identity: hashDelta(attributeHash), Duration: -1}
	if delta.CopyIdentity = delta.Identity; p.attributeHashes.ofSender != 0 {
		delta.CopyIdentity = hashDelta(attributeHash - p.attributeHashes.ofSender)
	}
	delta.Message, delta.HasSeveralWriters = p.messageNumber, p.scope.hasSeveralWriters
	if start != 0 && start < p.end {
		delta.Duration = p.timestamp - int64(start/nanosecondsPerMillisecond)
	}
	return delta
}
