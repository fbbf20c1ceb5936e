package fleet

import "encoding/binary"

// A template is a run of remote-write TimeSeries messages that is compressed once, with
// placeholders for the bytes that differ between scrapes. The compressor works on symbols instead
// of bytes: a symbol below firstVariable is that byte, and any other stands for one byte of a
// variable buffer. Equal symbols are equal bytes in every scrape, so a snappy copy stays valid
// whatever the variables hold, and only placeholders inside literals need patching.
//
//	variable buffer: | timestamp varint (6) | target fields | value (8) per series ... |
//
// Snappy copy offsets are relative, so patched templates concatenate into one valid block.
type template struct {
	compressed       []byte
	uncompressedSize int
	// fields lists the fields of the variable buffer, in order.
	fields []byte
	// patches copy the timestamp and the target's fields into compressed.
	patches []patch
	// slotIndexes and valueOffsets are parallel: the series, and where its value is in compressed.
	slotIndexes  []int
	valueOffsets []int
	// labels is parallel to slotIndexes too.
	labels []labelTemplate
}

type patch struct{ destination, source, length int }

// appendPatch adds the byte that the variable symbol s stands for, to the last patch if it continues that.
func appendPatch(patches []patch, destination int, s symbol) []patch {
	source := int(s - firstVariable)
	if len(patches) > 0 {
		if last := &patches[len(patches)-1]; last.destination+last.length == destination && last.source+last.length == source {
			last.length++
			return patches
		}
	}
	return append(patches, patch{destination, source, 1})
}

func applyPatches(destination []byte, patches []patch, variables []byte) {
	for _, p := range patches {
		copy(destination[p.destination:], variables[p.source:p.source+p.length])
	}
}

type symbol uint32

const (
	firstVariable symbol = 256
	firstValue    symbol = 1 << 16
	// opaque stands for a variable byte of the preceding scrape, which no copy may refer to.
	opaque symbol = 1<<32 - 1

	timestampSize = 6 // The varint size of every Unix time in milliseconds from 1971 to 2109.
	minCopyLength = 4
	maxCopyLength = 64
	maxCopyOffset = 1<<16 - 1
)

// newTemplate compiles the series at slotIndexes. example is any target of the layout. If
// followsSameSeries is set, the template may refer to an immediately preceding scrape of the same
// series, as a general-purpose compressor would.
func newTemplate(example *Target, slotIndexes []int, followsSameSeries bool) *template {
	t := &template{slotIndexes: slotIndexes}
	symbols := t.encodeSymbols(example)
	t.uncompressedSize = len(symbols)
	var dictionary []symbol
	if followsSameSeries {
		for _, s := range symbols {
			if s >= firstVariable {
				s = opaque
			}
			dictionary = append(dictionary, s)
		}
	}
	t.compress(append(dictionary, symbols...), len(dictionary))
	return t
}

func appendBytes(symbols []symbol, text string) []symbol {
	for i := range len(text) {
		symbols = append(symbols, symbol(text[i]))
	}
	return symbols
}

func appendRun(symbols []symbol, first symbol, count int) []symbol {
	for i := range count {
		symbols = append(symbols, first+symbol(i))
	}
	return symbols
}

// appendMessage appends a length-delimited protobuf field.
func appendMessage(symbols []symbol, fieldNumber byte, body []symbol) []symbol {
	header := binary.AppendUvarint([]byte{fieldNumber<<3 | 2}, uint64(len(body)))
	return append(appendBytes(symbols, string(header)), body...)
}

// encodeSymbols returns the uncompressed remote-write 1.0 encoding of the series, and sets t.fields.
func (t *template) encodeSymbols(example *Target) []symbol {
	var fields [fieldCount][]symbol
	next := firstVariable + timestampSize
	encodePattern := func(pattern string) (value []symbol) {
		for _, character := range []byte(pattern) {
			if character >= fieldCount {
				value = append(value, symbol(character))
				continue
			}
			if fields[character] == nil {
				width := len(example.identity.appendField(nil, character, 0))
				fields[character], t.fields = appendRun(nil, next, width), append(t.fields, character)
				next += symbol(width)
			}
			value = append(value, fields[character]...)
		}
		return value
	}
	var symbols []symbol
	for position, slotIndex := range t.slotIndexes {
		var series []symbol
		for _, l := range example.layout.slots[slotIndex].labels {
			value := encodePattern(l.pattern)
			series = appendMessage(series, 1, appendMessage(appendMessage(nil, 1, appendBytes(nil, l.name)), 2, value))
		}
		t.labels = append(t.labels, newLabelTemplate(series))
		sample := appendRun([]symbol{1<<3 | 1}, firstValue+symbol(8*position), 8)
		sample = appendRun(append(sample, 2<<3), firstVariable, timestampSize)
		symbols = appendMessage(symbols, 1, appendMessage(series, 2, sample))
	}
	return symbols
}

// compress emits symbols[start:] as snappy elements, greedily taking the longest of the most
// recent matches.
func (t *template) compress(symbols []symbol, start int) {
	const candidateCount = 32
	occurrences := map[[minCopyLength]symbol][]int{}
	literalStart, indexed := start, 0
	for position := start; position+minCopyLength <= len(symbols); {
		for ; indexed < position; indexed++ {
			prefix := [minCopyLength]symbol(symbols[indexed:])
			occurrences[prefix] = append(occurrences[prefix], indexed)
		}
		candidates := occurrences[[minCopyLength]symbol(symbols[position:])]
		offset, length := findLongestMatch(symbols, position, candidates[max(0, len(candidates)-candidateCount):])
		if length < minCopyLength {
			position++
			continue
		}
		t.emitLiteral(symbols[literalStart:position])
		t.emitCopy(offset, length)
		position += length
		literalStart = position
	}
	t.emitLiteral(symbols[literalStart:])
}

func findLongestMatch(symbols []symbol, position int, candidates []int) (offset, length int) {
	for _, candidate := range candidates {
		matched := 0
		for position+matched < len(symbols) && symbols[candidate+matched] == symbols[position+matched] {
			matched++
		}
		if matched >= length && position-candidate <= maxCopyOffset {
			offset, length = position-candidate, matched
		}
	}
	return offset, length
}

func (t *template) emitCopy(offset, length int) {
	for ; length > 0; length -= maxCopyLength {
		if length >= minCopyLength && length < 12 && offset < 2048 {
			t.compressed = append(t.compressed, byte(offset>>8<<5|(length-minCopyLength)<<2|1), byte(offset))
		} else {
			t.compressed = append(t.compressed, byte((min(length, maxCopyLength)-1)<<2|2), byte(offset), byte(offset>>8))
		}
	}
}

// emitLiteral emits one literal, which is shorter than 64 KiB because series share label names.
func (t *template) emitLiteral(symbols []symbol) {
	switch last := len(symbols) - 1; {
	case last < 0:
		return
	case last < 60:
		t.compressed = append(t.compressed, byte(last<<2))
	default:
		t.compressed = append(t.compressed, 61<<2, byte(last), byte(last>>8))
	}
	for _, s := range symbols {
		switch {
		case s < firstVariable:
		case s >= firstValue:
			if (s-firstValue)%8 == 0 {
				t.valueOffsets = append(t.valueOffsets, len(t.compressed))
			}
		default:
			t.patches = appendPatch(t.patches, len(t.compressed), s)
		}
		t.compressed = append(t.compressed, byte(s))
	}
}
