package jsonlines

import (
	"bytes"
	"fmt"
	"strconv"
	"unicode/utf16"
	"unicode/utf8"

	"panedb/internal/wire"
)

// appendUnescaped appends line with each escape replaced by its character, apart from those of a quote and a backslash.
// vmctl writes Go's escapes, such as \x1b, and fastjson keeps any escape that is not JSON's as text.
func appendUnescaped(buffer, line []byte) ([]byte, error) {
	for {
		start := bytes.IndexByte(line, '\\')
		if start < 0 {
			return append(buffer, line...), nil
		}
		character, isRune, size := decodeEscape(wire.BorrowString(line[start:]))
		switch buffer = append(buffer, line[:start]...); {
		case size == 0:
			return buffer, fmt.Errorf("invalid escape at %.12q", line[start:])
		case character == '"' || character == '\\':
			buffer = append(buffer, '\\', byte(character))
		case isRune:
			buffer = utf8.AppendRune(buffer, character)
		default:
			buffer = append(buffer, byte(character))
		}
		line = line[start+size:]
	}
}

// decodeEscape returns the size 0 unless text starts with an escape of Go or of JSON.
func decodeEscape(text string) (character rune, isRune bool, size int) {
	if character, isRune, rest, err := strconv.UnquoteChar(text, '"'); err == nil {
		return character, isRune, len(text) - len(rest)
	}
	if len(text) >= 2 && text[1] == '/' {
		return '/', false, 2
	}
	const pairSize = len(`\ud83d\ude00`)
	if len(text) >= pairSize && text[1] == 'u' && text[6:8] == `\u` {
		// An invalid number gives 0, which is no surrogate.
		high, _ := strconv.ParseUint(text[2:6], 16, 16)
		low, _ := strconv.ParseUint(text[8:12], 16, 16)
		if character = utf16.DecodeRune(rune(high), rune(low)); character != utf8.RuneError {
			return character, true, pairSize
		}
	}
	return 0, false, 0
}
