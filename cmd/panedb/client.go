package main

import (
	"context"
	"encoding/json"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/prometheus/common/config"

	"panedb/internal/api"
	"panedb/internal/secretfile"
)

// clientOptions are the flags of the commands that call a running node.
type clientOptions struct {
	URL            string `default:"http://127.0.0.1:9090" env:"PANEDB_URL" help:"Client address of any node."`
	TokenFile      string `type:"path" env:"PANEDB_TOKEN_FILE" help:"File with the token. Changes need the admin token."`
	Tenant         string `env:"PANEDB_TENANT" help:"Tenant to act for. Default: anonymous."`
	HTTPConfigFile string `name:"http-config-file" type:"path" help:"Prometheus HTTP client configuration, for a private CA or basic authentication."`
}

// tenantCheckTimeout bounds the call that precedes a command with --tenant.
const tenantCheckTimeout = 30 * time.Second

func (o clientOptions) newClient() (client api.Client, err error) {
	client.URL, client.Tenant = o.URL, o.Tenant
	if !strings.Contains(o.URL, "://") {
		client.URL = "http://" + o.URL
	}
	tokens, err := secretfile.ReadTokens(o.TokenFile)
	if err != nil {
		return client, err
	} else if len(tokens) > 0 {
		client.Token = tokens[0]
	}
	httpConfig := &config.DefaultHTTPClientConfig
	if o.HTTPConfigFile != "" {
		if httpConfig, _, err = config.LoadHTTPConfigFile(o.HTTPConfigFile); err != nil {
			return client, err
		}
	}
	client.HTTP, err = config.NewClientFromConfig(*httpConfig, "panedb")
	if err == nil && o.Tenant != "" {
		ctx, cancel := context.WithTimeout(context.Background(), tenantCheckTimeout)
		defer cancel()
		err = client.CheckTenant(ctx)
	}
	return client, err
}

func (o clientOptions) call(ctx context.Context, method, path string, form url.Values, data any) error {
	client, err := o.newClient()
	if err != nil {
		return err
	}
	return client.Call(ctx, method, path, form, data)
}

func printJSON(data any) error {
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetIndent("", "  ")
	return encoder.Encode(data)
}
