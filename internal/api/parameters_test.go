package api

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/metadata"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/internal/query"
)

func TestEverySelectorIsChecked(t *testing.T) {
	server := newTestServer(query.NewEngine(query.Config{}), Tokens{})
	server.HandleRules(nil)
	for _, path := range []string{"rules", "series", "labels", "label/job/values"} {
		for selector, expected := range map[string]string{
			`{a=~"` + strings.Repeat("a{1000}", 3000) + `"}`: "query-too-complex", `{job=~".*"}`: "invalid-parameter", `{}`: "invalid-parameter",
		} {
			reply := sendRequest(server, httptest.NewRequest(http.MethodGet, "/api/v1/"+path+"?match[]="+url.QueryEscape(selector), nil))
			require.Contains(t, reply.Body.String(), fmt.Sprintf(`"errorId":%q`, expected), "%s %.20s", path, selector)
		}
	}
}

func TestMetadataLimits(t *testing.T) {
	server := newTestServer(nil, Tokens{})
	var readCount atomic.Int64
	server.HandleMetricMetadata(func(context.Context, string) (map[string][]metadata.Metadata, error) {
		defer readCount.Add(-1)
		assert.EqualValues(t, 1, readCount.Add(1), "concurrent copies of the table")
		time.Sleep(10 * time.Millisecond)
		return map[string][]metadata.Metadata{"a": {{Help: "1"}, {Help: "2"}}, "b": {{Help: "3"}}}, nil
	})
	var clients sync.WaitGroup
	for form, expectedCount := range map[string]int{"": 3, "limit=-1": 3, "limit=0": 0, "limit=1": 2, "limit_per_metric=-1": 3, "limit_per_metric=0": 3, "limit_per_metric=1": 2} {
		clients.Go(func() {
			reply := sendRequest(server, httptest.NewRequest(http.MethodGet, "/api/v1/metadata?"+form, nil))
			assert.Equal(t, http.StatusOK, reply.Code, form)
			assert.Equal(t, expectedCount, strings.Count(reply.Body.String(), "help"), form)
		})
	}
	clients.Wait()
}

func TestTimesAreRoundedAndDurationsTruncatedAsInPrometheus(t *testing.T) {
	for text, expected := range map[string]int64{
		"1700000000.0004": 1700000000000, "1700000000.9996": 1700000001000, "1700000000.0005": 1700000000000, "-1.0006": -1001,
		"2023-11-14T22:13:20.0009Z": 1700000000000,
	} {
		p := parameters{form: url.Values{"time": {text}}}
		require.Equal(t, expected, *p.getTime("time"), text)
	}
	for text, expected := range map[string]int64{fmt.Sprint(3600.0 / 7): 514_285, "0.0019": 1, "15": 15_000, "1s1ms": 1001, "1e30": 9_223_372_036_000} {
		p := parameters{form: url.Values{"step": {text}, "lookback_delta": {text}}}
		require.Equal(t, expected, p.getDuration("step").Milliseconds(), text)
		require.Equal(t, expected, p.getQuery().LookbackDelta, text)
	}
}
