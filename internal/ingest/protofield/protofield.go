// Package protofield reads the fields of protobuf messages without allocating.
package protofield

import "google.golang.org/protobuf/encoding/protowire"

// A tag is a field number shifted left by three bits, plus the wire type.
const (
	VarintType  = uint64(protowire.VarintType)
	Fixed64Type = uint64(protowire.Fixed64Type)
	BytesType   = uint64(protowire.BytesType)
)

// Reader iterates over the fields of one message.
type Reader struct {
	Rest    []byte
	Tag     uint64
	Integer uint64 // the value of a varint or fixed64 field
	Bytes   []byte // the value of a length-delimited field; it aliases the message
	Err     error
}

// ReadField advances to the next field. It returns false at the end and on error.
func (r *Reader) ReadField() bool {
	if len(r.Rest) == 0 {
		return false
	}
	if data := r.Rest; len(data) > 2 && data[0]&0x87 == byte(BytesType) && data[0] > 7 {
		// A one-byte tag with a length of one or two bytes.
		start, length := 2, int(data[1])
		if length >= 0x80 {
			start, length = 3, length&0x7f|int(data[2])<<7
		}
		if length < 1<<14 && start+length <= len(data) {
			r.Tag, r.Bytes, r.Rest = uint64(data[0]), data[start:start+length], data[start+length:]
			return true
		}
	}
	number, wireType, size := protowire.ConsumeTag(r.Rest)
	if size > 0 {
		r.Tag, r.Rest = protowire.EncodeTag(number, wireType), r.Rest[size:]
		switch wireType {
		case protowire.BytesType:
			r.Bytes, size = protowire.ConsumeBytes(r.Rest)
		case protowire.VarintType:
			r.Integer, size = protowire.ConsumeVarint(r.Rest)
		case protowire.Fixed64Type:
			r.Integer, size = protowire.ConsumeFixed64(r.Rest)
		default:
			size = protowire.ConsumeFieldValue(number, wireType, r.Rest)
		}
	}
	if size < 0 {
		r.SetError(protowire.ParseError(size))
		return false
	}
	r.Rest = r.Rest[size:]
	return true
}

// SetError ends the iteration if err is not nil.
func (r *Reader) SetError(err error) {
	if err != nil {
		r.Err, r.Rest = err, nil
	}
}
