package api

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"

	"panedb/internal/errid"
	"panedb/internal/tenant"
)

// Client calls the endpoints of a node. The commands use it.
type Client struct {
	// URL is the address of a node, such as http://127.0.0.1:9090.
	URL   string
	Token string
	// Tenant is the value of tenant.Header, or empty.
	Tenant string
	HTTP   *http.Client
}

// Call sends form as the query string and decodes the response's `data`.
func (c Client) Call(ctx context.Context, method, path string, form url.Values, data any) error {
	body, err := c.Send(ctx, method, path, form, nil)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(body, &Response[any]{Data: data}); err != nil {
		return fmt.Errorf("%s answered with a body that is not a panedb response: %w", path, err)
	}
	return nil
}

// ErrTenantIgnored is a result of CheckTenant.
var ErrTenantIgnored = errors.New("the cluster would ignore it; finish its upgrade, and start a node with --tenants")

// CheckTenant returns ErrTenantIgnored if the cluster would ignore c.Tenant, and so read or change the data of tenant.Anonymous.
func (c Client) CheckTenant(ctx context.Context) error {
	if c.Tenant == "" || c.Tenant == tenant.Anonymous.String() {
		return nil
	}
	var usage struct{ Tenant string }
	if err := c.Call(ctx, http.MethodGet, TenantPath, nil, &usage); err != nil {
		return fmt.Errorf("check that the cluster serves tenant %q: %w", c.Tenant, err)
	} else if usage.Tenant != c.Tenant {
		return fmt.Errorf("tenant %q: %w", c.Tenant, ErrTenantIgnored)
	}
	return nil
}

// Send sends form as the query string, with body, and returns the body of a 200 response.
func (c Client) Send(ctx context.Context, method, path string, form url.Values, body []byte) ([]byte, error) {
	reply, err := c.OpenStream(ctx, method, path, form, body)
	if err != nil {
		return nil, err
	}
	defer reply.Close()
	return io.ReadAll(reply)
}

// OpenStream is Send for a long response. The caller closes it.
func (c Client) OpenStream(ctx context.Context, method, path string, form url.Values, body []byte) (io.ReadCloser, error) {
	address := strings.TrimSuffix(c.URL, "/") + path
	request, err := http.NewRequestWithContext(ctx, method, address+"?"+form.Encode(), bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if c.Token != "" {
		request.Header.Set(TokenHeader, c.Token)
	}
	if c.Tenant != "" {
		request.Header.Set(tenant.Header, c.Tenant)
	}
	response, err := c.HTTP.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode == http.StatusOK {
		return response.Body, nil
	}
	defer response.Body.Close()
	var envelope Response[any]
	if err := json.NewDecoder(response.Body).Decode(&envelope); err != nil {
		return nil, fmt.Errorf("%s answered %s with a body that is not a panedb response: %w", request.URL.Redacted(), response.Status, err)
	}
	return nil, errid.ID(envelope.ErrorID).WithText(envelope.Error)
}
