package harness

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"testing"

	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"
)

var httpClient = &http.Client{Timeout: Timeout, Transport: TenantTransport{}}

// Reply is an HTTP response with its body read.
type Reply struct {
	Status int
	Header http.Header
	Body   string
}

// Send sends a request. header holds pairs of a name and a value.
func Send(method, address, body string, header ...string) (Reply, error) {
	request, err := http.NewRequest(method, address, strings.NewReader(body))
	if err != nil {
		return Reply{}, err
	}
	for i := 0; i < len(header); i += 2 {
		request.Header.Set(header[i], header[i+1])
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return Reply{}, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	return Reply{response.StatusCode, response.Header, string(content)}, err
}

// SendUntilAvailable repeats a request while it gets 503, as real clients do.
func SendUntilAvailable(t testing.TB, method, address, body string) (reply Reply) {
	t.Helper()
	WaitUntil(t, func() (err error) {
		if reply, err = Send(method, address, body); err == nil && reply.Status == http.StatusServiceUnavailable {
			return fmt.Errorf("503: %s", reply.Body)
		}
		return err
	})
	return reply
}

// TryImport writes samples in the text format and returns the final reply.
func TryImport(t testing.TB, nodeURL, text string) Reply {
	t.Helper()
	return SendUntilAvailable(t, http.MethodPost, nodeURL+"/api/v1/import/prometheus", text)
}

// Import writes samples in the text format and requires that all are saved.
func Import(t testing.TB, nodeURL, text string) {
	t.Helper()
	reply := TryImport(t, nodeURL, text)
	require.Equal(t, http.StatusNoContent, reply.Status, reply.Body)
}

// GetData decodes the `data` of a successful API response.
func GetData(t testing.TB, nodeURL, path string, form url.Values, data any) {
	t.Helper()
	reply := SendUntilAvailable(t, http.MethodGet, nodeURL+path+"?"+form.Encode(), "")
	require.Equal(t, http.StatusOK, reply.Status, reply.Body)
	require.NoError(t, json.Unmarshal([]byte(reply.Body), &struct{ Data any }{data}))
}

// FormatTime prints Unix milliseconds as a time parameter.
func FormatTime(milliseconds int64) string {
	return strconv.FormatFloat(float64(milliseconds)/1000, 'f', 3, 64)
}

// Query evaluates an instant vector at a time in Unix milliseconds, once the
// watermark has reached it, over every sample acknowledged so far. The result
// maps each printed label set to its value.
func Query(t testing.TB, nodeURL, expression string, time int64) map[string]float64 {
	t.Helper()
	var data struct{ Result model.Vector }
	GetData(t, nodeURL, "/api/v1/query", url.Values{"query": {expression}, "time": {FormatTime(time)}, "min_watermark": {FormatTime(time)}}, &data)
	values := map[string]float64{}
	for _, sample := range data.Result {
		values[sample.Metric.String()] = float64(sample.Value)
	}
	return values
}
