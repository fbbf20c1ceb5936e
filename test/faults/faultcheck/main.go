// Command faultcheck records a workload under faults and checks the record against the promises.
// It exits with status 1 on a violation. docs/guarantees.md describes it.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"panedb/internal/secretfile"
	"panedb/test/faults/history"
	"panedb/test/faults/injector"
	"panedb/test/faults/workload"
)

type commands struct {
	Run   runCommand   `cmd:"" help:"Start a cluster on this machine, and inject faults while driving it."`
	Drive driveCommand `cmd:"" help:"Drive a running cluster, whose faults are injected from outside."`
	Rules rulesCommand `cmd:"" help:"Print the rule file for drive --has-rules."`
	Check checkCommand `cmd:"" help:"Check a record again."`
}

type workloadOptions struct {
	Duration   time.Duration `default:"5m" help:"How long faults may occur. The cluster must be healed within 3 minutes after that."`
	Seed       uint64        `default:"1" help:"Seed of the workload and the faults."`
	Shards     int           `default:"50" help:"Size of the load, in units of 120 series and 24 samples a second."`
	FleetOnly  bool          `help:"Send only the fleet, so that no other backlog holds the watermark for its senders."`
	Senders    []string      `help:"Senders of the fleet: sharded, parallel, returning, delayed, pair, stopped. Default: all."`
	FleetScale int           `default:"1" help:"Size of the fleet, in units of 6 hosts per sender."`
}

type runCommand struct {
	Binary          string            `arg:"" type:"existingfile" help:"The panedb binary."`
	Directory       string            `arg:"" type:"path" help:"New directory for the nodes' files and the record."`
	BasePort        int               `default:"19000" help:"First of 21 ports."`
	Nodes           int               `default:"3" help:"Initial number of nodes, from 3 to 5, or to 256 with --zones."`
	Zones           bool              `help:"Spread the nodes over three zones in network namespaces, and inject these faults instead: ${zone_faults}. Requires iproute2 and nftables."`
	Combined        bool              `help:"Upgrade to --next-binary if it is set, then add two tenants, bursts of writes, and a backup during each fault."`
	Restores        int               `default:"4" help:"How many backups of --combined are restored at the end, each into a new cluster."`
	Option          map[string]string `help:"Flag of every node, such as placement=maintain-all. Without placement, the mode changes at random times."`
	Tmpfs           bool              `help:"Keep each node's data on a tmpfs, which the fault full-disk needs. Requires root."`
	NextBinary      string            `type:"existingfile" help:"The binary to which the first rolling-restart or restart-all upgrades."`
	Outage          time.Duration     `default:"1m" help:"Length of each outage."`
	MaxInterruption time.Duration     `default:"10s" help:"How long one cut link or stopped node may interrupt the running nodes."`
	Faults          []string          `help:"Faults to run first, in order: ${faults}. Random ones follow until --duration has passed."`
	Workload        workloadOptions   `embed:""`
}

func (c *runCommand) Run(ctx context.Context) error {
	if c.Zones {
		if err := injector.EnterRouterNamespace(); err != nil {
			return err
		}
	}
	options := map[string]any{}
	for name, value := range c.Option {
		options[name] = value
	}
	return printReport(injector.Run(ctx, injector.Config{
		Executable: c.Binary, Directory: c.Directory, BasePort: c.BasePort, NodeCount: c.Nodes, HasZones: c.Zones, IsCombined: c.Combined, RestoreCount: c.Restores, NodeOptions: options, UseTmpfs: c.Tmpfs,
		NextExecutable: c.NextBinary, OutageDuration: c.Outage, MaxInterruption: c.MaxInterruption, OmitsWitnesses: c.Workload.FleetOnly, Senders: c.Workload.Senders, FleetScale: c.Workload.FleetScale,
		Seed: c.Workload.Seed, ShardCount: c.Workload.Shards, Faults: c.Faults, Duration: c.Workload.Duration, Log: os.Stdout,
	}))
}

type driveCommand struct {
	URLs           []string        `arg:"" name:"url" help:"Client address of each node."`
	HasRules       bool            `help:"The nodes have loaded the file that the command rules prints. Check its recorded points."`
	Receiver       string          `help:"Address to listen on as the nodes' Alertmanager, such as :9093. Check the notifications of --has-rules."`
	AdminTokenFile string          `type:"existingfile" help:"File with the admin token. If set, the placement mode changes at random times."`
	Record         string          `default:"record.jsonl.zst" help:"File that receives the record."`
	Workload       workloadOptions `embed:""`
}

func (c *driveCommand) Run(ctx context.Context) error {
	adminToken, err := secretfile.Read(c.AdminTokenFile)
	if err != nil {
		return err
	}
	config := workload.Config{
		HasRules: c.HasRules, AdminToken: adminToken, ReceiverAddress: c.Receiver, OmitsWitnesses: c.Workload.FleetOnly, Senders: c.Workload.Senders, FleetScale: c.Workload.FleetScale,
		Seed: c.Workload.Seed, ShardCount: c.Workload.Shards, RecordPath: c.Record, Log: os.Stdout,
		GetURLs: func() []string { return c.URLs },
	}
	return printReport(workload.Run(ctx, config, func(*workload.Workload) { workload.Sleep(ctx, c.Workload.Duration) }))
}

type rulesCommand struct{}

func (rulesCommand) Run() error {
	_, err := fmt.Print(history.FormatRuleFile())
	return err
}

type checkCommand struct {
	Record     string `arg:"" type:"existingfile" help:"A record of drive or run."`
	MaxPrinted int    `default:"5" help:"How many violations of each rule to print."`
}

func (c *checkCommand) Run() error {
	checker := history.NewChecker(os.Stdout)
	checker.MaxPrintedPerRule = c.MaxPrinted
	err := history.ReadFile(c.Record, checker.Check)
	return printReport(checker.Report, err)
}

func printReport(report history.Report, err error) error {
	if err := json.NewEncoder(os.Stdout).Encode(report); err != nil {
		return err
	}
	if err == nil && len(report.Violations) > 0 {
		return fmt.Errorf("violations: %v", report.Violations)
	}
	return err
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	variables := kong.Vars{"faults": strings.Join(injector.ListFaults(false), ", "), "zone_faults": strings.Join(injector.ListFaults(true), ", ")}
	parsed := kong.Parse(&commands{}, variables, kong.BindTo(ctx, (*context.Context)(nil)))
	parsed.FatalIfErrorf(parsed.Run())
}
