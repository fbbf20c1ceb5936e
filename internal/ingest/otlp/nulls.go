package otlp

import "bytes"

// hideNullFields overwrites with spaces the name of each null field in body, which must be valid JSON.
// Protobuf's JSON mapping reads such a field as absent, and JavaScript writes NaN and Infinity as null.
// pdata fails on a null number, but skips a field with an unknown name.
func hideNullFields(body []byte) {
	if !bytes.Contains(body, []byte("null")) {
		return
	}
	const whitespace = " \t\r\n"
	for index := 0; index < len(body); index++ {
		if body[index] != '"' {
			continue
		}
		start := index + 1
		for index = start; body[index] != '"'; index++ {
			if body[index] == '\\' {
				index++
			}
		}
		value, isName := bytes.CutPrefix(bytes.TrimLeft(body[index+1:], whitespace), []byte(":"))
		if isName && bytes.HasPrefix(bytes.TrimLeft(value, whitespace), []byte("null")) {
			for position := start; position < index; position++ {
				body[position] = ' '
			}
		}
	}
}
