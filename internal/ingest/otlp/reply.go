package otlp

import (
	"encoding/json"

	"go.opentelemetry.io/collector/pdata/pmetric/pmetricotlp"
	"google.golang.org/protobuf/encoding/protowire"
)

// statusMessageField is the number of google.rpc.Status.message.
const statusMessageField = 2

// EncodeResponse returns the body of a 200 reply. A rejectedCount above 0 makes
// it a partial success with that message.
func (e Encoding) EncodeResponse(rejectedCount int, message string) ([]byte, error) {
	response := pmetricotlp.NewExportResponse()
	if rejectedCount > 0 {
		response.PartialSuccess().SetRejectedDataPoints(int64(rejectedCount))
		response.PartialSuccess().SetErrorMessage(message)
	}
	if e == JSON {
		return response.MarshalJSON()
	}
	return response.MarshalProto()
}

// EncodeStatus returns the body of a 4xx or 5xx reply: a google.rpc.Status.
// OTLP does not use its code field.
func (e Encoding) EncodeStatus(message string) ([]byte, error) {
	if e == JSON {
		return json.Marshal(map[string]string{"message": message})
	}
	return protowire.AppendString(protowire.AppendTag(nil, statusMessageField, protowire.BytesType), message), nil
}
