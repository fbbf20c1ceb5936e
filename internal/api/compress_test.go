package api

import (
	"compress/gzip"
	"io"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"panedb/internal/matrix"
	"panedb/internal/query"
)

func TestCompression(t *testing.T) {
	for _, test := range []struct {
		client, accepted, expected string
		size                       int
	}{
		{"192.0.2.1:1", "gzip, br", "gzip", 20_000},
		{"192.0.2.1:1", "gzip", "gzip", 2 * flushBytes},
		{"192.0.2.1:1", "gzip", "", 100},
		{"192.0.2.1:1", "gzip;q=0", "", 20_000},
		{"192.0.2.1:1", "", "", 20_000},
		{"127.0.0.1:1", "gzip", "", 20_000},
	} {
		text := strings.Repeat("x", test.size)
		request := httptest.NewRequest("GET", "/api/v1/query?query=up", nil)
		request.RemoteAddr = test.client
		request.Header.Set("Accept-Encoding", test.accepted)
		response := sendRequest(newTestServer(&fakeEngine{result: query.Result{Type: parser.ValueTypeString, String: text}}, Tokens{}), request)
		require.Equal(t, test.expected, response.Header().Get("Content-Encoding"), "%+v", test)
		require.Equal(t, "0", response.Header().Get("X-Panedb-Epoch"))
		var body io.Reader = response.Body
		if test.expected != "" {
			require.Empty(t, response.Header().Get("Content-Length"))
			reader, err := gzip.NewReader(body)
			require.NoError(t, err)
			body = reader
		}
		decoded, err := io.ReadAll(body)
		require.NoError(t, err)
		require.True(t, strings.Contains(string(decoded), `"result":[0,"`+text+`"]}`), "%+v", test)
	}
}

func TestCompressedMatrixEqualsThePlainOne(t *testing.T) {
	for _, rowCount := range []int{1, minPointzipRows, 40, 400} { // The last is streamed.
		points := matrix.New(matrix.Steps{Start: 1.8e12, Interval: 15_000, Count: 300}, make([]labels.Labels, rowCount))
		for i := range points.Values {
			points.Values[i] = 1 / float64(i+3)
		}
		server := newTestServer(&fakeEngine{result: query.Result{Type: parser.ValueTypeMatrix, Matrix: points}}, Tokens{})
		request := httptest.NewRequest("GET", "/api/v1/query_range?query=up&start=0&end=1&step=1", nil)
		plain := sendRequest(server, request)
		request.Header.Set("Accept-Encoding", "gzip")
		compressed := sendRequest(server, request)
		require.Equal(t, "gzip", compressed.Header().Get("Content-Encoding"))
		if rowCount >= minPointzipRows && plain.Body.Len() < flushBytes {
			require.Equal(t, strconv.Itoa(compressed.Body.Len()), compressed.Header().Get("Content-Length"))
		}
		reader, err := gzip.NewReader(compressed.Body)
		require.NoError(t, err)
		decoded, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.True(t, plain.Body.String() == string(decoded), "%d rows", rowCount)
	}
}

func TestPointzipIsOnlyForChangingFractions(t *testing.T) {
	for name, test := range map[string]struct {
		labelLength int
		getValue    func(index int) float64
		expected    bool
	}{
		"rates":       {50, func(index int) float64 { return 1 / float64(index+3) }, true},
		"integers":    {50, func(index int) float64 { return float64(index) }, false},
		"constant":    {50, func(int) float64 { return 0.3 }, false},
		"long labels": {500, func(index int) float64 { return 1 / float64(index+3) }, false},
	} {
		rows := slices.Repeat([]labels.Labels{labels.FromStrings("pod", strings.Repeat("x", test.labelLength))}, 20)
		points := matrix.New(matrix.Steps{Interval: 15_000, Count: 10}, rows)
		for i := range points.Values {
			points.Values[i] = test.getValue(i)
		}
		require.Equal(t, test.expected, suitsPointzip(points), name)
	}
}
