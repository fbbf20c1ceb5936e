package otlp

import (
	"encoding/json"
	"strconv"

	"google.golang.org/protobuf/encoding/protowire"
)

// Field numbers of ExportMetricsServiceResponse, ExportMetricsPartialSuccess
// and google.rpc.Status.
const (
	partialSuccessField = 1
	rejectedCountField  = 1
	errorMessageField   = 2
	statusMessageField  = 2
)

// EncodeResponse returns the body of a 200 reply. If refusal is not nil, it is
// a partial success.
func (e Encoding) EncodeResponse(rejectedCount int, refusal error) []byte {
	switch {
	case refusal == nil && e == JSON:
		return []byte("{}")
	case refusal == nil:
		return nil
	case e == JSON:
		return encodeJSONObject(map[string]any{"partialSuccess": map[string]string{
			"rejectedDataPoints": strconv.Itoa(rejectedCount), "errorMessage": refusal.Error(),
		}})
	}
	partialSuccess := protowire.AppendVarint(protowire.AppendTag(nil, rejectedCountField, protowire.VarintType), uint64(rejectedCount))
	partialSuccess = appendStringField(partialSuccess, errorMessageField, refusal.Error())
	return appendStringField(nil, partialSuccessField, string(partialSuccess))
}

// EncodeStatus returns the body of a 4xx or 5xx reply: a google.rpc.Status.
// OTLP does not use its code field.
func (e Encoding) EncodeStatus(message string) []byte {
	if e == JSON {
		return encodeJSONObject(map[string]any{"message": message})
	}
	return appendStringField(nil, statusMessageField, message)
}

func appendStringField(message []byte, number protowire.Number, value string) []byte {
	return protowire.AppendString(protowire.AppendTag(message, number, protowire.BytesType), value)
}

// encodeJSONObject encodes maps and strings, which cannot fail.
func encodeJSONObject(object map[string]any) []byte {
	encoded, _ := json.Marshal(object)
	return encoded
}
