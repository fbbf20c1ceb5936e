package otlp

import "bytes"

// maxNullGrowth is the most bytes that replaceNulls adds for one null.
const maxNullGrowth = len(invalidBucketCount)

// invalidBucketCount exceeds the count of any histogram.
const invalidBucketCount = `"18446744073709551615"`

// replaceNulls returns body, which must be valid JSON, without the nulls that pdata fails on. JavaScript writes NaN and Infinity as null.
//
//   - A null field is absent, as in protobuf's JSON mapping. Its name is overwritten in body, since pdata skips an unknown field.
//   - The null value of a quantile is NaN, and a null last bound is Infinity.
//   - Any other null bound or bucket count makes its own point invalid.
func replaceNulls(body []byte) []byte {
	const whitespace, null = " \t\r\n", "null"
	var replaced, name []byte
	var listNames [][]byte // of the open lists
	copiedEnd := 0
	for index := 0; index < len(body); index++ {
		switch body[index] {
		case '"':
			start := index + 1
			index = findStringEnd(body, start)
			name = body[start:index]
		case '[':
			listNames = append(listNames, name)
		case ']':
			listNames = listNames[:len(listNames)-1]
		case null[0]:
			var listName []byte
			if len(listNames) > 0 {
				listName = listNames[len(listNames)-1]
			}
			isField := bytes.HasSuffix(bytes.TrimRight(body[:index], whitespace), []byte(":"))
			isLast := bytes.HasPrefix(bytes.TrimLeft(body[index+len(null):], whitespace), []byte("]"))
			if number := getNullNumber(string(listName), string(name), isField, isLast); number != "" {
				replaced, copiedEnd = append(append(replaced, body[copiedEnd:index]...), number...), index+len(null)
			} else if isField {
				copy(name, bytes.Repeat([]byte(" "), len(name)))
			}
		}
	}
	if copiedEnd == 0 {
		return body
	}
	return append(replaced, body[copiedEnd:]...)
}

// getNullNumber returns the number that stands for a null within the list listName, or "".
func getNullNumber(listName, fieldName string, isField, isLast bool) string {
	isBound := listName == "explicitBounds" || listName == "explicit_bounds"
	switch {
	case isField && fieldName == "value" && (listName == "quantileValues" || listName == "quantile_values"):
		return `"NaN"`
	case isField:
	case isBound && isLast:
		return `"Infinity"`
	case isBound:
		return `"NaN"`
	case listName == "bucketCounts" || listName == "bucket_counts":
		return invalidBucketCount
	}
	return ""
}
