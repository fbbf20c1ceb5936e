package otlp

import "panedb/internal/ingest/protofield"

// Protobuf merges the records of one field. For a message in a oneof and for a packed list, pdata keeps only the last one.

// messageSchema has, by number, the fields of a message that are such a field or contain one.
type messageSchema map[uint64]fieldSchema

type fieldSchema struct {
	// name is set if the field must have one record.
	name    string
	message messageSchema
}

var requestSchema = func() messageSchema {
	value := messageSchema{}
	attribute := fieldSchema{message: messageSchema{2: {message: value}}}
	value[5], value[6] = fieldSchema{"array_value", messageSchema{1: {message: value}}}, fieldSchema{"kvlist_value", messageSchema{1: attribute}}
	newData := func(name string, point messageSchema) fieldSchema {
		return fieldSchema{name, messageSchema{1: {message: point}}}
	}
	metric := messageSchema{
		5:  newData("gauge", messageSchema{7: attribute}),
		7:  newData("sum", messageSchema{7: attribute}),
		9:  newData("histogram", messageSchema{6: {name: "bucket_counts"}, 7: {name: "explicit_bounds"}, 9: attribute}),
		10: newData("exponential_histogram", messageSchema{1: attribute}),
		11: newData("summary", messageSchema{7: attribute}),
	}
	scope := messageSchema{1: {message: messageSchema{3: attribute}}, 2: {message: metric}}
	return messageSchema{1: {message: messageSchema{1: {message: messageSchema{1: attribute}}, 2: {message: scope}}}}
}()

// findSplitField returns the name of a field of which pdata would lose a record, or "". measureMessage must have bounded the depth.
func (s messageSchema) findSplitField(message []byte) string {
	var seenBits uint64
	for reader := (protofield.Reader{Rest: message}); len(s) > 0 && reader.ReadField(); {
		number := reader.Tag >> 3
		field, isListed := s[number]
		if !isListed {
			continue
		}
		if reader.Tag&7 == bytesType {
			if field.name != "" && seenBits&(1<<number) != 0 {
				return field.name
			} else if name := field.message.findSplitField(reader.Bytes); name != "" {
				return name
			}
		}
		seenBits |= 1 << number
	}
	return ""
}
