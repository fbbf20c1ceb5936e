package main

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"panedb/internal/loadgen"
	"panedb/internal/loadgen/report"
	"panedb/internal/localcluster"
	"panedb/internal/node"
	"panedb/internal/placement"
)

type demoCommand struct {
	Hosts    int           `default:"100" help:"Hosts of the synthetic fleet, with 500 series each."`
	BasePort int           `default:"9090" help:"First of six consecutive ports."`
	Duration time.Duration `help:"Stop after this long. Default: run until interrupted."`
}

func (c *demoCommand) Run(ctx context.Context) error {
	directory, err := os.MkdirTemp("", "panedb-demo")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)

	load := loadgen.DefaultConfig()
	load.Hosts, load.Panels, load.Alerts = c.Hosts, 120, 20
	load.Warmup, load.Duration, load.Progress, load.AlertQueries = 15*time.Second, c.Duration, 5*time.Second, false
	if err := (&loadgenRulesCommand{Workload: load.Workload, OutputDirectory: directory}).Run(); err != nil {
		return err
	}
	config := localcluster.Config{Directory: directory, NodeCount: 3, BasePort: c.BasePort, Options: map[string]any{
		"rules":      filepath.Join(directory, "alerts.yaml"),
		"partitions": 12,
	}}
	return runLocalCluster(ctx, config, func(cluster *localcluster.Cluster) error {
		if err := cluster.WaitReady(ctx); err != nil {
			return fmt.Errorf("%w\nThe demo needs ports %d to %d; --base-port selects others", err, c.BasePort, c.BasePort+5)
		}
		fmt.Printf("Loading %s of history for %d hosts, then refreshing %d panels and %d alert rules.\n", load.History, load.Hosts, load.Panels, load.Alerts)
		fmt.Printf("Open the UI at %s/ and press Ctrl-C to stop.\n\n", cluster.Nodes[0].URL)
		load.Targets = cluster.URLs()
		load.OnProgress = func(interval report.Span) {
			if ctx.Err() != nil {
				return // Ctrl-C has reached the nodes too.
			}
			fmt.Printf("%s %s: %s samples, %d queries\n", interval.End.Format(time.TimeOnly), interval.Name,
				humanize.Comma(interval.Counters[report.Samples]), interval.Counters[report.Queries])
			if interval.Counters[report.Queries] > 0 {
				fmt.Println("        ", describePlacement(ctx, clientOptions{URL: cluster.Nodes[0].URL}))
			}
		}
		result, err := loadgen.Run(ctx, load)
		if err != nil {
			return err
		}
		if ctx.Err() != nil && result.Err() == nil {
			return nil // The report of an interrupted run would list the stopped nodes as failures.
		}
		if result.Err() != nil {
			return reportFlags{}.writeReport(result)
		}
		fmt.Print(formatDemoSummary(result))
		return nil
	})
}

// formatDemoSummary describes a run that had no wrong answer.
func formatDemoSummary(result *report.Report) string {
	measured, servers := result.Measured, result.Measured.SumServers()
	var queryLatency report.Histogram
	for name, histogram := range measured.Latencies {
		if strings.HasPrefix(name, "query.") {
			queryLatency.Merge(histogram)
		}
	}
	var text strings.Builder
	fmt.Fprintf(&text, "\nIn the %.0f s after the warm-up:\n", measured.Seconds)
	fmt.Fprintf(&text, "  Writes:  %s samples of %s series; 99%% of requests were acknowledged within %.0f ms.\n",
		humanize.Comma(measured.Counters[report.Samples]), humanize.Comma(int64(result.Workload.Series)), measured.GetHistogram(report.WriteLatency).Quantile(0.99))
	fmt.Fprintf(&text, "  Queries: %s, of which %d were refused or timed out; half took under %.1f ms, and 99%% under %.1f ms.\n",
		humanize.Comma(measured.Counters[report.Queries]), measured.Counters[report.MissedQueries], queryLatency.Quantile(0.5), queryLatency.Quantile(0.99))
	fmt.Fprintf(&text, "  Nodes:   %.2f cores and %s of memory in all.\n", servers.Cores, formatBytes(int64(servers.ResidentBytes)))
	text.WriteString("No checked answer was wrong. `panedb loadgen` prints a full report.\n")
	return text.String()
}

func describePlacement(ctx context.Context, client clientOptions) string {
	var status placement.Status
	if err := client.call(ctx, http.MethodGet, node.PlacementPath, url.Values{"limit": {"1"}}, &status); err != nil {
		return "placement: " + err.Error()
	}
	return fmt.Sprintf("placement: %d summaries maintained in %s, %.0f%% of reads rebuilt; cost %s, against %s with none maintained",
		status.Plan.SummaryCount, formatBytes(status.Plan.Bytes), 100*status.Plan.RebuiltShare,
		formatMillicores(status.Plan.Cost), formatMillicores(status.RebuildAll.Cost))
}
