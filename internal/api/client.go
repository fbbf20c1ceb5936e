package api

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"panedb/internal/errid"
)

// Client calls the endpoints that HandleData serves. The commands use it.
type Client struct {
	// URL is the address of a node, such as http://127.0.0.1:9090.
	URL   string
	Token string
	HTTP  *http.Client
}

// Call sends form as the query string and decodes the response's `data`.
func (c Client) Call(ctx context.Context, method, path string, form url.Values, data any) error {
	address := strings.TrimSuffix(c.URL, "/") + path
	request, err := http.NewRequestWithContext(ctx, method, address+"?"+form.Encode(), nil)
	if err != nil {
		return err
	}
	if c.Token != "" {
		request.Header.Set(TokenHeader, c.Token)
	}
	response, err := c.HTTP.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	envelope := Response[any]{Data: data}
	if err := json.NewDecoder(response.Body).Decode(&envelope); err != nil {
		return fmt.Errorf("%s answered %s with a body that is not a panedb response: %w", request.URL.Redacted(), response.Status, err)
	}
	if envelope.Status != "success" {
		return errid.ID(envelope.ErrorID).WithText(envelope.Error)
	}
	return nil
}
