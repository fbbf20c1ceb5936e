// Package bench measures panedb and other Prometheus-compatible servers under one workload.
//
// It starts one server at a time on loopback, with an empty data directory, and takes it through
// the same stages: history, live writes, writes and queries, single requests, restart, compaction
// and series creation. CPU and memory come from /proc and include a server's helper processes.
// The long-range workload has its own stages: history, requests, restart, and the requests again.
// Each server's Result is saved, so that one server can be measured again without the others.
package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"panedb/internal/loadgen"
	"panedb/internal/loadgen/report"
)

// The names of the servers.
const (
	Panedb          = "panedb"
	Prometheus      = "prometheus"
	VictoriaMetrics = "victoria-metrics"
)

// noRulesSuffix ends the name of a peer that runs without recording rules. Neither
// set-up is the better one in every row, so both results join the table.
const noRulesSuffix = "-no-rules"

// Config describes a benchmark. The struct tags are its command-line flags.
type Config struct {
	Prometheus      string `type:"existingfile" placeholder:"FILE" help:"Prometheus 3 binary to measure."`
	VictoriaMetrics string `type:"existingfile" placeholder:"FILE" help:"Single-node VictoriaMetrics binary to measure."`
	Vmalert         string `type:"existingfile" placeholder:"FILE" help:"vmalert binary. Without it VictoriaMetrics has no recording rules."`
	Panedb          string `type:"existingfile" placeholder:"FILE" help:"panedb binary to measure. Default: this one."`
	SkipPanedb      bool   `help:"Do not measure panedb."`
	RecordingRules  bool   `default:"true" negatable:"" help:"Give the other servers recording rules, and rewrite their queries to read them. With Kubernetes, every server evaluates the workload's own rules instead."`
	OutputDirectory string `default:"bench-results" type:"path" placeholder:"DIR" help:"Directory for results, logs and, during a run, data. Results of the same settings in it join the table."`

	Port int `help:"Loopback port of each server. Default: a free one."`

	Settings `embed:""`

	// Progress receives progress lines. It must not be nil.
	Progress io.Writer `kong:"-"`
}

// Settings must be equal for two results to be comparable.
type Settings struct {
	Workload   string        `default:"moraine-real-clients" enum:"moraine-real-clients,moraine,kubernetes,long-range" help:"The fleet and its queries (${enum})."`
	PodChurn   float64       `default:"0.3" help:"Fraction of the Kubernetes pods replaced per hour."`
	Hosts      int           `default:"3000" help:"Number of hosts. Panels and alert queries scale with it."`
	Seed       uint64        `default:"1" help:"Seed of the fleet and the query mix."`
	Sender     string        `default:"auto" enum:"auto,per-host,batched,mixed" help:"Sender style, as in loadgen (${enum})."`
	Cores      int           `default:"8" help:"GOMAXPROCS of each server."`
	MemoryGib  int64         `default:"32" help:"Memory by which each server sizes its heap and caches, in GiB."`
	History    time.Duration `default:"70m" help:"Length of the history to load first."`
	Settle     time.Duration `default:"1m" help:"Unmeasured time of live writes, in which the merges of the history end."`
	WritesOnly time.Duration `default:"2m" help:"Measured time of live writes with no queries and no rules."`
	Warmup     time.Duration `default:"1m" help:"Time under full load before measuring."`
	Duration   time.Duration `default:"3m" help:"Measured time under full load."`

	LongRangeSettings `embed:""`
}

// Result holds the measurements of one server.
type Result struct {
	Name     string    `json:"name"`
	Time     time.Time `json:"time"`
	Settings Settings  `json:"settings"`
	// Commands are the command lines of the server's processes.
	Commands       []string `json:"commands"`
	RecordingRules bool     `json:"recording_rules"`
	// Rows are the server's cells of the table, in order.
	Rows   []Row          `json:"rows"`
	Report *report.Report `json:"report"`
}

// Row is one measurement.
type Row struct {
	Name           string  `json:"name"`
	Value          float64 `json:"value"`
	HigherIsBetter bool    `json:"higher_is_better,omitempty"`
	// Failure is empty unless the measurement failed.
	Failure string `json:"failure,omitempty"`
}

// Run measures each server that config names, and returns every result in config.OutputDirectory
// that has config.Settings. A server's failure does not stop the others.
func Run(ctx context.Context, config Config) ([]Result, error) {
	if min(config.Hosts, config.Cores, int(config.MemoryGib)) < 1 || min(config.History, config.WritesOnly, config.Duration) <= 0 || config.Settle < 0 {
		return nil, errors.New("--hosts, --cores, --memory-gib, --history, --writes-only and --duration must be positive, and --settle not negative")
	}
	if config.hasOwnRules() && (!config.RecordingRules || config.VictoriaMetrics != "" && config.Vmalert == "") {
		return nil, errors.New("the panels of --workload kubernetes read recording rules: omit --no-recording-rules, and give --vmalert with --victoria-metrics")
	}
	if err := config.applyLongRange(); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(config.OutputDirectory, 0o755); err != nil {
		return nil, err
	}
	var errs []error
	for _, s := range config.listServers() {
		result, err := measureServer(ctx, &config, s)
		if err == nil {
			err = saveResult(config.OutputDirectory, result)
		}
		if err != nil {
			errs = append(errs, fmt.Errorf("%s: %w", s.name, err))
		}
	}
	results, err := loadResults(config.OutputDirectory, config.Settings)
	return results, errors.Join(append(errs, err)...)
}

// hasOwnRules reports whether every server evaluates the workload's rule file.
func (s Settings) hasOwnRules() bool { return s.Workload == loadgen.Kubernetes }

func (s Settings) buildLoadConfig() loadgen.Config {
	config := loadgen.DefaultConfig()
	config.Name, config.PodChurn = s.Workload, s.PodChurn
	config.Hosts, config.Seed, config.Sender = s.Hosts, s.Seed, s.Sender
	config.History, config.WritesOnly, config.Warmup, config.Duration = s.History, s.Settle+s.WritesOnly, s.Warmup, s.Duration
	config.DefersRules = true
	config.Gzip = false // Over loopback, compression would only cost the peers CPU.
	return config
}

func saveResult(directory string, result Result) error {
	encoded, err := json.Marshal(result)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(directory, result.Name+".json"), append(encoded, '\n'), 0o644)
}

func loadResults(directory string, settings Settings) ([]Result, error) {
	var results []Result
	for _, name := range []string{Prometheus, Prometheus + noRulesSuffix, VictoriaMetrics, VictoriaMetrics + noRulesSuffix, Panedb} {
		path := filepath.Join(directory, name+".json")
		encoded, err := os.ReadFile(path)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		var result Result
		if err == nil {
			err = json.Unmarshal(encoded, &result)
		}
		if err != nil {
			return results, fmt.Errorf("read result %s: %w", path, err)
		}
		if result.Settings == settings {
			results = append(results, result)
		}
	}
	return results, nil
}
