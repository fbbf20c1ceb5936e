package main

import (
	"context"
	"encoding/json"
	"net/url"
	"os"
	"strings"

	"github.com/prometheus/common/config"

	"panedb/internal/api"
	"panedb/internal/secretfile"
)

// clientOptions are the flags of the commands that call a running node.
type clientOptions struct {
	URL            string `default:"http://127.0.0.1:9090" env:"PANEDB_URL" help:"Client address of any node."`
	TokenFile      string `type:"path" env:"PANEDB_TOKEN_FILE" help:"File with the token. Changes need the admin token."`
	HTTPConfigFile string `name:"http-config-file" type:"path" help:"Prometheus HTTP client configuration, for a private CA or basic authentication."`
}

func (o clientOptions) newClient() (client api.Client, err error) {
	client.URL = o.URL
	if !strings.Contains(o.URL, "://") {
		client.URL = "http://" + o.URL
	}
	if client.Token, err = secretfile.Read(o.TokenFile); err != nil {
		return client, err
	}
	httpConfig := &config.DefaultHTTPClientConfig
	if o.HTTPConfigFile != "" {
		if httpConfig, _, err = config.LoadHTTPConfigFile(o.HTTPConfigFile); err != nil {
			return client, err
		}
	}
	client.HTTP, err = config.NewClientFromConfig(*httpConfig, "panedb")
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
