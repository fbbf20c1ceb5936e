package main

import (
	"fmt"
	"math"
	"regexp"
	"strconv"

	"github.com/dustin/go-humanize"
)

// byteSize is a flag value such as 512MiB, 2GB or 1048576.
type byteSize int64

// ambiguousSizePattern matches a comma, which can separate thousands or decimals, and a point in a number of bytes.
var ambiguousSizePattern = regexp.MustCompile(`,|\.\d*\s*[Bb]?\s*$`)

func (s *byteSize) UnmarshalText(text []byte) error {
	size, err := humanize.ParseBytes(string(text))
	if err != nil || size > math.MaxInt64 || ambiguousSizePattern.Match(text) {
		return fmt.Errorf("expected a size such as 512MiB or 1.5GB, with no separator of thousands, got %q", text)
	}
	*s = byteSize(size)
	return nil
}

func (s byteSize) MarshalText() ([]byte, error) { return strconv.AppendInt(nil, int64(s), 10), nil }

// getOr returns the size, or absent if its flag was not given.
func (s *byteSize) getOr(absent int64) int64 {
	if s == nil {
		return absent
	}
	return int64(*s)
}
