package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"panedb/internal/node"
	"panedb/internal/placement"
)

type explainCommand struct {
	Query  string        `arg:"" help:"A PromQL expression."`
	Client clientOptions `embed:""`
	Range  string        `help:"Also run the query over this range, such as 1h, and say where its steps came from."`
	Step   string        `default:"15s" help:"The step of that run."`
	JSON   bool          `help:"Print the explanation as JSON."`
}

func (c *explainCommand) Run(ctx context.Context) error {
	var explanation placement.Explanation
	parameters := url.Values{"query": {c.Query}}
	if c.Range != "" {
		parameters["range"], parameters["step"] = []string{c.Range}, []string{c.Step}
	}
	if err := c.Client.call(ctx, http.MethodGet, node.ExplainPath, parameters, &explanation); err != nil {
		return err
	}
	if c.JSON {
		return printJSON(explanation)
	}
	fmt.Print(explanation.Graph)
	if steps := explanation.Steps; steps != nil {
		fmt.Printf("\nSteps of this run: %d from memory, %d from disk, %d from samples\n", steps.Memory, steps.Disk, steps.Samples)
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	for _, decision := range explanation.Decisions {
		printDecision(table, decision)
	}
	return table.Flush()
}

func printDecision(table io.Writer, decision placement.Decision) {
	verdict, origin, evidence := "rebuilt", "", "estimated"
	if decision.IsMaintained {
		verdict = "maintained"
	}
	if decision.IsAssumed {
		origin = " (assumed)"
	} else if decision.IsRule {
		origin = " (rule)"
	}
	if decision.CountedCPU > 0 {
		evidence = "the last one counted " + formatSeconds(decision.CountedCPU)
	}
	fmt.Fprintf(table, "\n%s\n  Placement\t%s: %s\n", decision.Summary, verdict, decision.Reason)
	grid := "off the grid"
	if decision.PaneWidth > 0 {
		grid = "on a " + formatPanes(decision.PaneWidth, 1) + " grid"
	}
	fmt.Fprintf(table, "  Reads\t%.3g a minute, %d steps %s%s\n", 60*decision.RequestsPerSecond, decision.StepCount, grid, origin)
	fmt.Fprintf(table, "  Price rebuilt\t%s: %s of CPU per read (%s)\n", formatMillicores(decision.RebuiltCores), formatSeconds(decision.RebuildCPU), evidence)
	for i, option := range decision.Options {
		if i == 0 {
			fmt.Fprintf(table, "  Price maintained\t%s: the upkeep below, and %s of CPU per read\n", formatMillicores(decision.MaintainedCores), formatSeconds(option.ReadCPU))
			printSource(table, option.Candidate)
			continue
		}
		fmt.Fprintf(table, "  Alternative\t%s for %s: saves %s, takes %s and %s\n", option.Summary, formatPanes(option.PaneWidth, option.RetainedPanes),
			formatMillicores(option.BenefitCores), formatMillicores(option.Predicted.UpkeepCores), formatBytes(option.Predicted.Bytes))
	}
}

func printSource(table io.Writer, source placement.Candidate) {
	fmt.Fprintf(table, "  Source\t%s\n    Cells\t%d groups from %d series, %s in panes of %s\n", source.Summary,
		source.GroupCount, source.SeriesCount, formatPanes(source.PaneWidth, source.RetainedPanes), formatPanes(source.PaneWidth, 1))
	if len(source.Owners) > 0 {
		fmt.Fprintf(table, "    Owners\t%v, %s\n", source.Owners, source.State)
	}
	printPrice(table, "Predicted", source.Predicted)
	printPrice(table, "Measured", source.Measured)
	if source.ReaderCount > 1 {
		fmt.Fprintf(table, "    Shared by\t%d reads, such as\n", source.ReaderCount)
		for _, reader := range source.Readers {
			fmt.Fprintf(table, "\t  %s\n", reader)
		}
	}
}

func printPrice(table io.Writer, title string, price placement.Price) {
	if price.Bytes == 0 {
		return
	}
	upkeep := "not known yet"
	if price.UpkeepCores > 0 {
		upkeep = formatMillicores(price.UpkeepCores)
	}
	fmt.Fprintf(table, "    %s\tupkeep %s, memory %s, tiles computed in %s of CPU\n", title, upkeep, formatBytes(price.Bytes), formatSeconds(price.WarmUpCPU))
}

func formatMillicores(cores float64) string {
	return humanize.FtoaWithDigits(1000*cores, 3) + " millicores"
}

func formatBytes(bytes int64) string { return humanize.IBytes(uint64(bytes)) }

func formatSeconds(seconds float64) string { return humanize.SIWithDigits(seconds, 1, "s") }

func formatPanes(paneWidth int64, paneCount int) string {
	return (time.Duration(paneWidth*int64(paneCount)) * time.Millisecond).String()
}
