package wire

// EncodeList appends a count and each element.
func EncodeList[T any](encoder *Encoder, list []T, encode func(*Encoder, T)) {
	encoder.Count(len(list))
	for _, element := range list {
		encode(encoder, element)
	}
}

// DecodeList reads what EncodeList wrote. An empty list is nil.
func DecodeList[T any](decoder *Decoder, decode func(*Decoder) T) (list []T) {
	for count := decoder.Count(); count > 0 && decoder.Err() == nil; count-- {
		list = append(list, decode(decoder))
	}
	return list
}
