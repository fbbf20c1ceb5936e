package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"panedb/internal/bench"
	"panedb/internal/loadgen"
	"panedb/internal/loadgen/report"
)

type loadgenCommand struct {
	Run     loadgenRunCommand     `cmd:"" default:"withargs" help:"Send the workload and report the results (the default)."`
	Cluster loadgenClusterCommand `cmd:"" help:"Start a cluster on this machine, send it the workload, and optionally restart or kill its nodes."`
	Rules   loadgenRulesCommand   `cmd:"" help:"Write the workload's alert rules, recording rules and queries to files."`
	Shapes  loadgenShapesCommand  `cmd:"" help:"Time each distinct shape of the queries in a file, on generated series that they select."`
	Merge   loadgenMergeCommand   `cmd:"" help:"Merge the JSON reports of the shards of one run, over the measured time or another range."`
}

type reportFlags struct {
	JSON string `name:"json" placeholder:"FILE" help:"Also write the report to this file as JSON."`
}

// writeReport prints result, and returns an error if it has a wrong answer.
func (f reportFlags) writeReport(result *report.Report) error {
	fmt.Print(result.FormatText())
	if f.JSON == "" {
		return result.Err()
	}
	encoded, err := json.Marshal(result)
	if err == nil {
		err = os.WriteFile(f.JSON, append(encoded, '\n'), 0o644)
	}
	return errors.Join(err, result.Err())
}

type loadgenRunCommand struct {
	Config loadgen.Config `embed:""`
	Report reportFlags    `embed:""`
}

func (c *loadgenRunCommand) Run(ctx context.Context) error {
	return c.runAndReport(func(config loadgen.Config) (*report.Report, error) { return loadgen.Run(ctx, config) })
}

func (c *loadgenRunCommand) runAndReport(run func(loadgen.Config) (*report.Report, error)) error {
	c.Config.Logger, c.Config.KeepTimeline = slog.Default(), c.Report.JSON != ""
	c.Config.OnProgress = func(interval report.Span) {
		fmt.Fprintln(os.Stderr, interval.End.Format(time.TimeOnly), interval.FormatLine())
	}
	result, err := run(c.Config)
	if result == nil {
		return err
	}
	return errors.Join(err, c.Report.writeReport(result))
}

type loadgenClusterCommand struct {
	Cluster bench.ClusterConfig `embed:""`
	Flags   loadgenRunCommand   `embed:""`
}

func (c *loadgenClusterCommand) Run(ctx context.Context) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	c.Cluster.Panedb = cmp.Or(c.Cluster.Panedb, executable)
	directory, err := os.MkdirTemp("", "panedb-loadgen-")
	if err != nil {
		return err
	}
	err = c.Flags.runAndReport(func(config loadgen.Config) (*report.Report, error) {
		return bench.RunCluster(ctx, c.Cluster, config, directory)
	})
	if err != nil && ctx.Err() == nil {
		return fmt.Errorf("%w; the nodes' logs and data are kept in %s", err, directory)
	}
	return errors.Join(err, os.RemoveAll(directory))
}

type loadgenShapesCommand struct {
	File  string            `arg:"" type:"existingfile" help:"JSON lines with expr, and optionally kind."`
	Flags loadgenRunCommand `embed:""`
}

func (c *loadgenShapesCommand) Run(ctx context.Context) error {
	return c.Flags.runAndReport(func(config loadgen.Config) (*report.Report, error) { return loadgen.TimeShapes(ctx, config, c.File) })
}

type loadgenRulesCommand struct {
	Workload        loadgen.Workload `embed:""`
	OutputDirectory string           `required:"" placeholder:"DIR" help:"Directory for alerts.yaml, recording.yaml, alerts-recorded.yaml, page-probes.yaml and queries.jsonl."`
}

func (c *loadgenRulesCommand) Run() error {
	return c.Workload.WriteRuleFiles(c.OutputDirectory)
}

type loadgenMergeCommand struct {
	Files  []string          `arg:"" help:"The shards' JSON reports."`
	From   loadgen.Timestamp `placeholder:"TIME" help:"Report only the requests scheduled from this time on, as Unix seconds or RFC 3339. Default: the start of the measured time."`
	Until  loadgen.Timestamp `placeholder:"TIME" help:"Report only the requests scheduled before this time. Default: the end of the measured time."`
	Report reportFlags       `embed:""`
}

func (c *loadgenMergeCommand) Run() error {
	reports := make([]*report.Report, len(c.Files))
	for i, file := range c.Files {
		reports[i] = &report.Report{}
		content, err := os.ReadFile(file)
		if err == nil {
			err = json.Unmarshal(content, reports[i])
		}
		if err == nil && (c.From != 0 || c.Until != 0) {
			err = reports[i].Restrict(c.From.ToTime(), c.Until.ToTime())
		}
		reports[i].Timeline = nil // Merge does not read it, and it is most of the report's memory.
		if err != nil {
			return fmt.Errorf("read report %s: %w", file, err)
		}
	}
	merged, err := report.Merge(reports)
	if err != nil {
		return err
	}
	return c.Report.writeReport(merged)
}
