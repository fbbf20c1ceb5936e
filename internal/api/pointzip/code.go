package pointzip

import (
	"math/bits"
	"slices"
)

// The alphabets and limits of DEFLATE (RFC 1951, section 3.2.5).
const (
	endOfBlock          = 256
	literalSymbolCount  = 286
	distanceSymbolCount = 30
	maxMatchLength      = 258
	maxMatchDistance    = 32768
)

// code is a string of bits, the first in the lowest position.
type code struct{ bits, length uint32 }

func (c code) append(value, length int) code {
	return code{c.bits | uint32(value)<<c.length, c.length + uint32(length)}
}

// Every block has the same Huffman codes, for the frequencies of symbols in rows of
// full-precision points: 17 digits, a decimal point, and one match of 16 to 18 bytes
// with the row before.
var (
	literalCodes = buildCodes(literalSymbolCount, func(symbol int) int {
		switch {
		case symbol >= '0' && symbol <= '9':
			return 2600
		case symbol == '.', symbol == 267:
			return 1200
		case symbol == 268:
			return 200
		case symbol == ',', symbol == '"':
			return 60
		case symbol > endOfBlock:
			return 16
		case symbol >= 'a' && symbol <= 'z', symbol == '-', symbol == '_':
			return 8
		}
		return 1
	})
	distanceCodes = buildCodes(distanceSymbolCount, func(symbol int) int {
		switch symbol {
		case 25, 26: // 6 to 12 KiB: a row of some 240 points
			return 60
		case 9, 10, 24, 27: // The point before, and other rows
			return 8
		}
		return 1
	})
	// lengthCodes has the code and the extra bits of each match length.
	lengthCodes = func() (codes [maxMatchLength + 1]code) {
		for length := 3; length < maxMatchLength; length++ {
			extraBits := max(bits.Len(uint(length-3))-3, 0)
			codes[length] = literalCodes[257+4*extraBits+(length-3)>>extraBits].append((length-3)&(1<<extraBits-1), extraBits)
		}
		codes[maxMatchLength] = literalCodes[literalSymbolCount-1]
		return codes
	}()
)

// getDistanceCode returns the code and the extra bits of a match distance.
func getDistanceCode(distance int) code {
	extraBits := max(bits.Len(uint(distance-1))-2, 0)
	return distanceCodes[2*extraBits+(distance-1)>>extraBits].append((distance-1)&(1<<extraBits-1), extraBits)
}

// buildCodes returns the canonical Huffman code of symbolCount symbols. Their
// weights must be close enough for no code to exceed 15 bits.
func buildCodes(symbolCount int, getWeight func(symbol int) int) []code {
	type subtree struct {
		weight  int
		symbols []int
	}
	codes, subtrees := make([]code, symbolCount), make([]subtree, symbolCount)
	for symbol := range subtrees {
		subtrees[symbol] = subtree{getWeight(symbol), []int{symbol}}
	}
	for len(subtrees) > 1 {
		slices.SortStableFunc(subtrees, func(a, b subtree) int { return a.weight - b.weight })
		subtrees[1] = subtree{subtrees[0].weight + subtrees[1].weight, append(subtrees[0].symbols, subtrees[1].symbols...)}
		subtrees = subtrees[1:]
		for _, symbol := range subtrees[0].symbols {
			codes[symbol].length++
		}
	}
	for length, next := uint32(1), uint32(0); length <= 15; length, next = length+1, 2*next {
		for symbol := range codes {
			if codes[symbol].length == length {
				codes[symbol].bits = bits.Reverse32(next) >> (32 - length)
				next++
			}
		}
	}
	return codes
}

// blockHeader follows the first bit of a block, and describes the codes (RFC 1951,
// section 3.2.7). Each code length takes 4 bits.
var blockHeader = func() []code {
	const dynamicBlock, lengthSymbolCount, repeatSymbolCount = 2, 19, 3
	header := []code{{dynamicBlock, 2}, {literalSymbolCount - 257, 5}, {distanceSymbolCount - 1, 5}, {lengthSymbolCount - 4, 4}, {0, 3 * repeatSymbolCount}}
	header = append(header, slices.Repeat([]code{{4, 3}}, lengthSymbolCount-repeatSymbolCount)...)
	for _, described := range slices.Concat(literalCodes, distanceCodes) {
		header = append(header, code{bits.Reverse32(described.length) >> 28, 4})
	}
	return header
}()
