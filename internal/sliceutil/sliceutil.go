// Package sliceutil holds the slice operations that package slices lacks.
package sliceutil

import (
	"slices"
	"unsafe"
)

// Resize returns buffer with the given length, and allocates only if its
// capacity is too small. Elements within that capacity keep their values.
func Resize[T any](buffer []T, length int) []T { return slices.Grow(buffer[:0], length)[:length] }

// Reserve makes room for count elements by doubling. The built-in append grows a
// large slice by only a quarter, and so copies it more often.
func Reserve[T any](buffer []T, count int) []T {
	if len(buffer)+count > cap(buffer) {
		return append(make([]T, 0, max(2*cap(buffer), len(buffer)+count)), buffer...)
	}
	return buffer
}

// TextArena copies many strings with few allocations, of up to maxTextChunkBytes. It
// never overwrites a byte. The zero value is empty.
type TextArena []byte

const maxTextChunkBytes = 4 << 10

// CopyText returns a copy of text. It keeps its whole allocation alive.
func (a *TextArena) CopyText(text string) string {
	if len(*a)+len(text) > cap(*a) {
		*a = make(TextArena, 0, max(len(text), min(4*cap(*a), maxTextChunkBytes)))
	}
	*a = append(*a, text...)
	return unsafe.String(unsafe.SliceData((*a)[len(*a)-len(text):]), len(text))
}

// Fill sets every element to value.
func Fill[T any](elements []T, value T) {
	for index := range elements {
		elements[index] = value
	}
}
