// Package tenants_test runs clusters that several tenants share.
package tenants_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/tenant"
	"panedb/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// client sends the requests of one tenant to one node. An empty field omits its header.
type client struct {
	t                  *testing.T
	url, tenant, token string
}

func (c client) withTenant(name string) client { return client{c.t, c.url, name, c.token} }
func (c client) withToken(token string) client { return client{c.t, c.url, c.tenant, token} }
func (c client) withURL(address string) client { return client{c.t, address, c.tenant, c.token} }

func (c client) send(method, path, body string, header ...string) harness.Reply {
	c.t.Helper()
	if c.tenant != "" {
		header = append(header, tenant.Header, c.tenant)
	}
	if c.token != "" {
		header = append(header, "Authorization", "Bearer "+c.token)
	}
	reply, err := harness.Send(method, c.url+path, body, header...)
	require.NoError(c.t, err)
	return reply
}

// sendUntilAvailable repeats a request while it gets 503.
func (c client) sendUntilAvailable(method, path, body string, header ...string) (reply harness.Reply) {
	c.t.Helper()
	harness.WaitUntil(c.t, func() error {
		if reply = c.send(method, path, body, header...); reply.Status == http.StatusServiceUnavailable {
			return fmt.Errorf("%s %s: %s", method, path, reply.Body)
		}
		return nil
	})
	return reply
}

const importPath = "/api/v1/import/prometheus"

func (c client) importText(text string) {
	c.t.Helper()
	reply := c.sendUntilAvailable(http.MethodPost, importPath, text)
	require.Equal(c.t, http.StatusNoContent, reply.Status, reply.Body)
}

// getData returns the `data` of a successful reply.
func (c client) getData(path string, form url.Values) string {
	c.t.Helper()
	reply := c.sendUntilAvailable(http.MethodGet, path+"?"+form.Encode(), "")
	require.Equal(c.t, http.StatusOK, reply.Status, reply.Body)
	var body struct{ Data json.RawMessage }
	require.NoError(c.t, json.Unmarshal([]byte(reply.Body), &body))
	return string(body.Data)
}

// query returns the printed values of an instant vector by their labels, over every acknowledged sample.
func (c client) query(text string, time int64) map[string]string {
	c.t.Helper()
	var data struct {
		Result []struct {
			Metric json.RawMessage
			Value  [2]any
		}
	}
	form := url.Values{"query": {text}, "time": {harness.FormatTime(time)}, "min_watermark": {harness.FormatTime(time)}}
	require.NoError(c.t, json.Unmarshal([]byte(c.getData("/api/v1/query", form)), &data))
	values := map[string]string{}
	for _, series := range data.Result {
		values[strings.ReplaceAll(string(series.Metric), `"`, "")] = series.Value[1].(string)
	}
	return values
}

// reloadFile replaces the content of the runtime configuration at path.
func (c client) reloadFile(path, content string) harness.Reply {
	require.NoError(c.t, os.WriteFile(path, []byte(content), 0o600))
	return c.sendUntilAvailable(http.MethodPost, "/-/reload", "")
}
