package fleet

import (
	"encoding/binary"
	"encoding/hex"
	"strconv"
	"strings"
)

// A pattern is a label value in which these control characters stand for fields: texts that differ
// between targets. A field has one width in all targets of a layout, so that one pre-compressed
// request serves them all.
const (
	instanceField = string(rune(iota))
	serviceField
	clusterField
	zoneField
	regionField
	namespaceField
	nodeField
	nodeAddressField
	exporterAddressField
	replicaSetField
	memberField
	// The remaining fields change when the pod is replaced.
	podHashField
	podSuffixField
	podAddressField
	podUIDField
	containerIDField
	sidecarIDField
	sandboxIDField

	fieldCount        = iota
	storedFieldCount  = 11 // The fields before podHashField.
	firstPodFieldSalt = 10
)

// identity holds the fields of a host, node, deployment or pod. A pod's identity also stands for
// the pods that replace it, which are numbered by generation.
type identity struct {
	fields [storedFieldCount]string
	key    uint64
	// replica numbers a Kubernetes pod within its deployment, and podIndex within the fleet.
	replica, podIndex uint64
	replicaCount      int
}

// withFields returns a copy of i. pairs alternates fields and their values.
func (i identity) withFields(pairs ...string) *identity {
	for index := 0; index < len(pairs); index += 2 {
		i.fields[pairs[index][0]] = pairs[index+1]
	}
	return &i
}

func hasField(pattern string) bool {
	return strings.ContainsFunc(pattern, func(r rune) bool { return r < fieldCount })
}

func hasPodField(pattern string) bool {
	return strings.ContainsFunc(pattern, func(r rune) bool { return r >= storedFieldCount && r < fieldCount })
}

func (i *identity) expandPattern(pattern string, generation int64) string {
	if !hasField(pattern) {
		return pattern
	}
	if len(pattern) == 1 && pattern[0] < storedFieldCount {
		return i.fields[pattern[0]]
	}
	text := make([]byte, 0, 128)
	for _, character := range []byte(pattern) {
		if character < fieldCount {
			text = i.appendField(text, character, generation)
		} else {
			text = append(text, character)
		}
	}
	return string(text)
}

func (i *identity) appendField(destination []byte, field byte, generation int64) []byte {
	if field < storedFieldCount {
		return append(destination, i.fields[field]...)
	}
	key := Hash(i.key, uint64(generation))
	switch field {
	case podHashField[0]:
		return appendBase32(destination, key, 10)
	case podSuffixField[0]:
		// An odd factor permutes the 25 bits, so no two pods of a deployment share a name.
		return appendBase32(destination, (uint64(generation)*maxReplicas+i.replica)*0x9e3779b1, 5)
	case podAddressField[0]:
		return appendAddress(append(destination, "100"...), i.podIndex+uint64(generation)*1_000_003)
	case podUIDField[0]:
		start := len(destination)
		destination = appendHex(destination, key, 3)[:start+36]
		for _, offset := range [...]int{8, 13, 18, 23} {
			destination[start+offset] = '-'
		}
		return destination
	}
	return appendHex(destination, Hash(key, uint64(field-storedFieldCount+firstPodFieldSalt)), 4)
}

func appendBase32(destination []byte, bits uint64, width int) []byte {
	const alphabet = "bcdfghjklmnpqrstvwxz0123456789ae"
	for range width {
		destination = append(destination, alphabet[bits%32])
		bits /= 32
	}
	return destination
}

// appendHex appends 16 pseudorandom digits per word.
func appendHex(destination []byte, key, wordCount uint64) []byte {
	var word [8]byte
	for index := range wordCount {
		binary.LittleEndian.PutUint64(word[:], Hash(key, index))
		destination = hex.AppendEncode(destination, word[:])
	}
	return destination
}

// appendAddress appends the last three octets of an IPv4 address, with three digits each.
func appendAddress(destination []byte, number uint64) []byte {
	const octetCount = 155
	for _, octet := range [...]uint64{number / octetCount / octetCount, number / octetCount, number} {
		destination = strconv.AppendUint(append(destination, '.'), 100+octet%octetCount, 10)
	}
	return destination
}
