package main

import (
	"context"
	"errors"
	"log/slog"
	"os"

	"panedb/internal/node"
	"panedb/internal/secretfile"
)

type serveCommand struct {
	Config  configFile `placeholder:"FILE" help:"YAML file whose keys are the names of these flags."`
	DataDir string     `default:"data" type:"path" help:"Directory of this node's data."`
	PidFile string     `type:"path" placeholder:"FILE" help:"File that receives the process ID."`

	Listen         string `default:"127.0.0.1:9090" help:"Address for clients."`
	WebConfigFile  string `type:"path" placeholder:"FILE" help:"Prometheus web configuration: TLS and basic authentication."`
	ReadTokenFile  string `type:"path" placeholder:"FILE" help:"File with the token that queries need."`
	WriteTokenFile string `type:"path" placeholder:"FILE" help:"File with the token that writes need."`
	AdminTokenFile string `type:"path" placeholder:"FILE" help:"File with the token that admin calls need. Default: DATA-DIR/admin-token, created at the first start."`
	AllowAnonymous bool   `help:"Allow a --listen address other than loopback with no credentials."`

	PeerListen     string   `default:"127.0.0.1:0" help:"Address for other nodes. Port 0 is any free port."`
	PeerAdvertise  string   `placeholder:"HOST:PORT" help:"Address that other nodes dial. Default: --peer-listen."`
	InitialPeers   []string `placeholder:"HOST:PORT" help:"Peer addresses of all founders of a new cluster, this node included."`
	Join           []string `placeholder:"HOST:PORT" help:"Peer address of any member of an existing cluster."`
	ClusterKeyFile string   `type:"path" placeholder:"FILE" help:"File with the secret that all nodes share. Default: DATA-DIR/cluster-key, created at the first start."`
	Zone           string   `help:"Failure domain of this node. Replicas are spread over zones."`

	Options nodeOptions `embed:""`
}

func (c *serveCommand) Run(ctx context.Context) error {
	config, err := c.buildConfig()
	if err != nil {
		return err
	}
	return node.Run(ctx, config)
}

func (c *serveCommand) buildConfig() (node.Config, error) {
	config := node.Config{
		DataDirectory:        c.DataDir,
		PidFile:              c.PidFile,
		ListenAddress:        c.Listen,
		WebConfigFile:        c.WebConfigFile,
		AllowAnonymous:       c.AllowAnonymous,
		PeerListenAddress:    c.PeerListen,
		PeerAdvertiseAddress: c.PeerAdvertise,
		Logger:               c.newLogger(),
	}
	config.Cluster.InitialPeers, config.Cluster.Seeds, config.Cluster.Zone = c.InitialPeers, c.Join, c.Zone
	if c.ClusterKeyFile != "" {
		config.Cluster.RecordDirectory = c.ClusterKeyFile + ".members"
	}
	var readError, writeError, adminError, keyError error
	config.Tokens.Read, readError = secretfile.Open(c.ReadTokenFile)
	config.Tokens.Write, writeError = secretfile.Open(c.WriteTokenFile)
	config.Tokens.Admin, adminError = secretfile.Open(c.AdminTokenFile)
	config.ClusterKey, keyError = secretfile.Read(c.ClusterKeyFile)
	if err := errors.Join(c.Options.applyTo(&config), readError, writeError, adminError, keyError); err != nil {
		return config, err
	}
	return config, config.Validate()
}

func (c *serveCommand) newLogger() *slog.Logger {
	options := &slog.HandlerOptions{Level: c.Options.LogLevel}
	if c.Options.LogFormat == "json" {
		return slog.New(slog.NewJSONHandler(os.Stderr, options))
	}
	return slog.New(slog.NewTextHandler(os.Stderr, options))
}
