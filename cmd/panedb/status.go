package main

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"panedb/internal/coordinator"
	"panedb/internal/node"
	"panedb/internal/topology"
)

type statusCommand struct {
	Client clientOptions `embed:""`
	JSON   bool          `help:"Print the full status as JSON."`
}

func (c *statusCommand) Run(ctx context.Context) error {
	var status node.Status
	err := c.Client.call(ctx, http.MethodGet, node.StatusPath, url.Values{"confirm": {"true"}}, &status)
	if err != nil {
		return err
	}
	if c.JSON {
		err = printJSON(status)
	} else {
		printStatus(status)
	}
	if err == nil && len(status.Problems) > 0 {
		return fmt.Errorf("the cluster is %s; problems: %d", status.Health, len(status.Problems))
	}
	return err
}

func (o clientOptions) getStatus(ctx context.Context) (status node.Status, err error) {
	err = o.call(ctx, http.MethodGet, node.StatusPath, nil, &status)
	return status, err
}

func describeWatermark(status node.Status) string {
	if status.Watermark != 0 {
		age := time.Duration(status.Clock-status.Watermark) * time.Millisecond
		return fmt.Sprintf("%s (%s behind the clock)", formatTimestamp(status.Watermark), age.Round(time.Second))
	} else if status.Producers > 0 {
		return "none yet; samples have arrived, and queries are empty while the cluster awaits further senders"
	}
	return "none, no sample has arrived"
}

func printStatus(status node.Status) {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "Cluster\t%s, %d partitions, replica count %d, version %d\n", status.ClusterID, len(status.Partitions), status.ReplicaCount, status.ClusterVersion)
	fewest := slices.MinFunc(status.Partitions, func(a, b coordinator.GroupStatus) int { return a.Copies - b.Copies })
	fmt.Fprintf(table, "Health\t%s; every partition has at least %d of %d copies\n", status.Health, fewest.Copies, status.ExpectedCopies)
	fmt.Fprintf(table, "Epoch\t%d\nWatermark\t%s\n", status.Epoch, describeWatermark(status))
	printBackupStatus(table, status.Backups, status.Clock)
	fmt.Fprintf(table, "Producers\t%d, %d lagging; %d more are silent\n\n", status.Producers, status.LaggingProducers, status.SilentProducers)
	fmt.Fprintln(table, "NODE\tCLIENT\tPEER\tZONE\tSTATE\tREPLICAS\tLEADERS\tSERIES\tDISK\tFREE\tRELEASE\tDIRECTORY")
	for _, member := range status.Nodes {
		state := member.State
		if member.Role != topology.RoleAny {
			state += ", " + string(member.Role)
		}
		if member.StorageFault != "" {
			state += ", cannot write"
		}
		if !member.Alive {
			state += ", unreachable"
		}
		if member.ID == status.Coordinator {
			state += ", coordinator"
		}
		fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%s\t%d\t%d\t%s\t%s\t%s\t%s\t%s\n", member.ID, member.ClientAddress, member.PeerAddress, member.Zone,
			state, member.Replicas, member.Leaders, formatKnown(member.Series, humanize.Comma),
			formatKnown(member.DiskBytes, formatBytes), formatKnown(member.FreeBytes, formatBytes), member.Release, member.DataDirectory)
	}
	if len(status.Zones) > 0 {
		fmt.Fprintln(table, "\nZONE\tNODES\tREPLICAS\tGROUPS THAT STOP WITHOUT IT")
	}
	for _, zone := range status.Zones {
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\n", zone.Name, zone.Nodes, zone.Replicas, zone.Majorities)
	}
	table.Flush()
	for _, deletion := range status.PendingDeletions {
		fmt.Printf("\nPending deletion: %.200s waits until the recorded points through %s are stored\n", strings.Join(deletion.Selectors, ", "), formatTimestamp(deletion.Watermark))
	}
	for _, restore := range status.Restores {
		state := "is running"
		if restore.IsAbandoned {
			state = "is abandoned, and its samples are incomplete; run it again"
		}
		fmt.Printf("\nRestore: that of the backup up to %s, last seen at %s, %s\n", formatTimestamp(restore.NewestTime), formatTimestamp(restore.RenewedAt), state)
	}
	for _, problem := range status.Problems {
		fmt.Println("\nProblem:", problem)
	}
}

func formatKnown(size *int64, format func(int64) string) string {
	if size == nil {
		return "unknown"
	}
	return format(*size)
}

func formatTimestamp(milliseconds int64) string {
	return time.UnixMilli(milliseconds).UTC().Format(time.RFC3339)
}
