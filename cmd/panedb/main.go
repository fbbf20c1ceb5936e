// Command panedb is a distributed metrics engine: it takes Prometheus remote
// write and answers PromQL. This package holds the flags and the wiring only.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"

	"panedb/internal/buildinfo"
)

type commandLine struct {
	Demo    demoCommand    `cmd:"" help:"Run a 3-node cluster with a synthetic fleet, panels and rules."`
	Serve   serveCommand   `cmd:"" help:"Run one node. With no flags, a single-node server on 127.0.0.1:9090."`
	Cluster clusterCommand `cmd:"" help:"Run a cluster of node processes on this machine."`
	Explain explainCommand `cmd:"" help:"Show the summaries of a query, their placement and both prices."`
	Status  statusCommand  `cmd:"" help:"Show the health of a cluster."`
	Init    initCommand    `cmd:"" help:"Let a waiting node found a cluster, or serve as its only member, without the peers that do not answer."`
	Node    nodeCommand    `cmd:"" help:"Add, drain and remove nodes."`
	Backup  backupCommand  `cmd:"" help:"Add a backup of all samples that are acknowledged so far to a directory or S3."`
	Restore restoreCommand `cmd:"" help:"Load a backup into a cluster of any size."`
	Import  importCommand  `cmd:"" help:"Load Prometheus blocks or OpenMetrics files into a running cluster."`
	Check   checkCommand   `cmd:"" help:"Check a configuration file, rule files or a runtime configuration."`
	Loadgen loadgenCommand `cmd:"" help:"Run a synthetic fleet and its queries against any Prometheus-compatible server."`
	Bench   benchCommand   `cmd:"" help:"Benchmark this binary beside given Prometheus and VictoriaMetrics binaries."`

	Version kong.VersionFlag `help:"Print the version."`
}

func newParser(commands *commandLine) *kong.Kong {
	return kong.Must(commands,
		kong.Name("panedb"),
		kong.Description("A distributed metrics engine for Prometheus remote write and PromQL."),
		kong.ConfigureHelp(kong.HelpOptions{NoExpandSubcommands: true}),
		kong.NamedMapper("path", newPathMapper()),
		kong.Vars{"version": buildinfo.Version},
		getOptionDefaults(),
	)
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer stop()
	// A second signal ends the process at once.
	context.AfterFunc(ctx, stop)

	parser := newParser(&commandLine{})
	command, err := parser.Parse(os.Args[1:])
	parser.FatalIfErrorf(err)
	command.BindTo(ctx, (*context.Context)(nil))
	parser.FatalIfErrorf(command.Run())
}
