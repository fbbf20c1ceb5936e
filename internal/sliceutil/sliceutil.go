// Package sliceutil holds the slice operations that package slices lacks.
package sliceutil

import "slices"

// Resize returns buffer with the given length, and allocates only if its
// capacity is too small. Elements within that capacity keep their values.
func Resize[T any](buffer []T, length int) []T { return slices.Grow(buffer[:0], length)[:length] }
