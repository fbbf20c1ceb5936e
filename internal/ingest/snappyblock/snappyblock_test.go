package snappyblock

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/snappy"
	"github.com/stretchr/testify/require"
)

const maxTestBytes = 1 << 20

// requireLibraryResult also requires that Decode writes nothing past the decoded length.
func requireLibraryResult(t *testing.T, input []byte) {
	size, _ := snappy.DecodedLen(input)
	if size > maxTestBytes {
		return
	}
	guard := bytes.Repeat([]byte{0xa5}, 128)
	buffer := append(bytes.Repeat([]byte{0x5a}, size), guard...)
	expected, expectedErr := snappy.Decode(nil, input)
	actual, err := Decode(buffer[:0], input)
	require.Equal(t, expectedErr, err)
	require.True(t, bytes.Equal(expected, actual), "input %x", input)
	require.Equal(t, guard, buffer[size:])
}

// generateBlock returns a valid block with elements of every kind and operand size.
func generateBlock(random *rand.Rand) []byte {
	var elements []byte
	size := 0
	for range 1 + random.IntN(200) {
		length, offset := 1+random.IntN(64), 1+random.IntN(max(min(size, 1<<random.IntN(12)-1), 1))
		switch kind := random.IntN(4); {
		case kind == tagLiteral || size == 0:
			if operandSize := max(random.IntN(12)-7, 0); operandSize > 0 || length > maxInlineLiteral {
				operandSize, length = max(operandSize, 1), 1+random.IntN(256)
				elements = append(elements, byte(maxInlineLiteral-1+operandSize)<<2)
				elements = append(elements, binary.LittleEndian.AppendUint32(nil, uint32(length-1))[:operandSize]...)
			} else {
				elements = append(elements, byte(length-1)<<2)
			}
			for range length {
				elements = append(elements, byte(random.Uint32()))
			}
		case kind == tagCopy1:
			length = 4 + length%8
			elements = append(elements, byte(offset>>8<<5|(length-4)<<2|kind), byte(offset))
		case kind == tagCopy2:
			elements = binary.LittleEndian.AppendUint16(append(elements, byte((length-1)<<2|kind)), uint16(offset))
		default:
			elements = binary.LittleEndian.AppendUint32(append(elements, byte((length-1)<<2|kind)), uint32(offset))
		}
		size += length
	}
	return append(binary.AppendUvarint(nil, uint64(size)), elements...)
}

func TestValidBlocksNeedNoFallback(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 3000 {
		input := generateBlock(random)
		size, headerSize := binary.Uvarint(input)
		require.True(t, !hasKernel || decodeElements(make([]byte, size), input[headerSize:]), "input %x", input)
		requireLibraryResult(t, input)
	}
}

func TestDamagedBlocksGiveTheLibraryResult(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 10_000 {
		input := generateBlock(random)
		if random.IntN(4) == 0 {
			input = input[:random.IntN(len(input))]
		} else {
			input[random.IntN(len(input))] = byte(random.Uint32())
		}
		requireLibraryResult(t, input)
	}
}

func TestS2BlockAndShortBuffer(t *testing.T) {
	expected := bytes.Repeat([]byte("repeated offsets are an extension of S2"), 5000)
	requireLibraryResult(t, s2.Encode(nil, expected))
	actual, err := Decode(nil, snappy.Encode(nil, expected))
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func FuzzDecode(f *testing.F) {
	for seed := range uint64(8) {
		f.Add(generateBlock(rand.New(rand.NewPCG(seed, 5))))
	}
	f.Fuzz(requireLibraryResult)
}
