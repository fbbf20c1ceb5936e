//go:build !amd64

package snappyblock

const hasKernel = false

func decodeShortElements(_, _ []byte, read, written int) (nextRead, nextWritten int) {
	return read, written
}
