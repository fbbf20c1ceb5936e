package loadgen

import (
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"panedb/internal/loadgen/fleet"
	"panedb/internal/loadgen/querymix"
	"panedb/internal/loadgen/report"
)

// Scaled is the value of a count that scales with the number of hosts.
const Scaled = -1

// The full size of Moraine, from which Scaled counts are derived.
const (
	fullHosts          = 60_000
	fullSeriesPerHost  = 500
	fullExporterSeries = 1_000_000
	fullPanels         = 4000
	fullAlerts         = 800
)

// The values of Workload.Name.
const (
	Moraine            = "moraine"
	MoraineRealClients = "moraine-real-clients"
	Kubernetes         = "kubernetes"
)

// OTLP is the value of Config.Protocol that replaces remote write.
const OTLP = "otlp"

// Workload determines the fleet and the query mix. The struct tags are its command-line flags.
type Workload struct {
	Name             string          `name:"workload" default:"moraine-real-clients" enum:"moraine-real-clients,moraine,kubernetes" help:"The fleet and its queries (${enum})."`
	Seed             uint64          `default:"1" help:"Seed of the fleet, its samples and the query mix."`
	Hosts            int             `default:"600" help:"Size of the fleet, in hosts of 500 series. Full size is 60000."`
	Fleets           int             `help:"If not 0, this many fleets of --hosts, each with its own seed, fleet label, panels and rules, plus a tenth of one fleet's panels and rules across all of them."`
	Tenants          int             `help:"If not 0, divide --hosts among this many fleets, each of which is a tenant (X-Scope-OrgID)."`
	NativeHistograms bool            `help:"Add a native histogram beside each classic request histogram, and its quantile panels."`
	PodChurn         float64         `default:"0.3" help:"Fraction of the Kubernetes pods replaced per hour. High churn is 2.5."`
	SeriesPerHost    int             `default:"500" help:"Series per Moraine host. The built-in queries need at least 60."`
	ExporterSeries   int             `default:"-1" help:"Series of Moraine's large exporter; -1 scales with the fleet."`
	ScrapeInterval   time.Duration   `default:"20s" help:"Moraine's scrape interval."`
	Panels           int             `default:"-1" help:"Number of panels; -1 scales with --hosts."`
	Alerts           int             `default:"-1" help:"Number of alert rules; -1 scales with --hosts."`
	QuerySeed        uint64          `help:"If not 0, the seed of an alternative query mix, with other popular windows and templates."`
	QueriesFile      string          `placeholder:"FILE" help:"Query templates to use instead of the built-in ones, one per line."`
	OtherSteps       []time.Duration `default:"30s,1m,2m" help:"With --workload moraine, the steps of the 15% of dashboards that do not use 15s."`
	PooledQuantiles  bool            `help:"Add quantile_over_time_by panels, which only panedb answers."`
}

// Config describes a run. The struct tags are its command-line flags; start from DefaultConfig.
type Config struct {
	Workload `embed:""`

	Targets     []string      `name:"target" placeholder:"URL" help:"Base URL of a server (required). Repeat it to spread the load and fail over."`
	BearerToken string        `env:"PANEDB_BEARER_TOKEN" help:"Bearer token sent with every request."`
	Replicas    int           `help:"Copies that the servers keep of each series, for the memory figure. Default: the number of targets, at most 3."`
	History     time.Duration `default:"70m" help:"Length of the history to load first."`
	WritesOnly  time.Duration `help:"Time of live writes with no queries, between the history and the warm-up."`
	Warmup      time.Duration `default:"1m" help:"Time under full load before measuring."`
	Duration    time.Duration `default:"10m" help:"Measured time of a steady run; 0 runs until interrupted."`
	Progress    time.Duration `default:"10s" help:"Interval between progress lines."`

	Sender   string `default:"auto" enum:"auto,per-host,batched,mixed" help:"One request per scrape, 2000-sample batches, or half of the hosts each (${enum}). auto is batched for Kubernetes, else mixed."`
	Pairs    bool   `help:"Send every scrape from two senders that differ in prometheus_replica."`
	Protocol string `default:"remote-write" enum:"remote-write,otlp" help:"Protocol of the scrapes (${enum}). --bulk-history always uses remote write."`
	// BulkHistory cuts the request bytes of the history to about a third. It is off because the load
	// figures then describe neither live sender style; turn it on when the network or the generator
	// limits the load rate (journal/workloads.md).
	BulkHistory      bool          `help:"Load history with --bulk-span of samples per series in one request, as import tools do."`
	BulkSpan         time.Duration `default:"4m" help:"Time that one request of --bulk-history covers, from 1m to 5m."`
	Reordered        float64       `default:"0.02" help:"Fraction of scrapes sent after the host's next scrape."`
	Resent           float64       `default:"0.01" help:"Fraction of scrapes sent twice."`
	Late             float64       `default:"0.001" help:"Fraction of scrapes sent up to 9.5 minutes late."`
	WriteConcurrency int           `default:"512" help:"Maximum number of on-time write requests in flight."`
	WriteTimeout     time.Duration `default:"30s" help:"Timeout of one write attempt."`

	Refresh         time.Duration `default:"15s" help:"Interval between refreshes of a dashboard or alert query."`
	ReplacedPanels  float64       `default:"0.02" help:"Fraction of panels that get a new text each minute."`
	VariableChanges float64       `default:"0.05" help:"Fraction of dashboards whose viewer changes their variables each minute, except with --workload moraine."`
	QueryTimeout    time.Duration `default:"30s" help:"Timeout of a query, from its scheduled time."`
	AlertQueries    bool          `default:"true" negatable:"" help:"Run the alert rules as instant queries. Turn it off if the server evaluates the rule file, as it always does for Kubernetes."`
	Gzip            bool          `default:"true" negatable:"" help:"Accept gzip-compressed answers, as Grafana does."`
	UseRecordings   bool          `help:"Rewrite queries to read the recording rules of 'loadgen rules'."`

	AlertmanagerListen string `placeholder:"HOST:PORT" help:"Receive the servers' alerts here, and report the delay of pages. The servers need it as --alertmanager-url, and page-probes.yaml."`

	CheckCores   float64       `default:"0.25" help:"Cores, at most 1, to spend on checking answers; 0 disables the checks."`
	CheckSeries  int           `default:"400000" help:"Maximum number of series that one check reads."`
	Visibility   time.Duration `default:"30s" help:"An answer must hold every sample acknowledged this long before the request."`
	ExistingData bool          `help:"The servers hold older samples of the same fleet, so do not check points that read them."`

	Scenario      string        `default:"steady" enum:"steady,stall,late-burst,outage,pause,incident,overload" help:"What happens in the measured time (${enum})."`
	PhaseDuration time.Duration `default:"1m" help:"Length of each phase of a scenario. Scenarios ignore --duration."`
	LateSamples   int           `default:"200000" help:"Size of the late burst, in samples."`
	PauseDuration time.Duration `default:"90s" help:"How long half of the senders pause in the pause scenario."`
	ExpensiveRate float64       `default:"20" help:"Never-repeated fleet-wide queries per second, over all shards, in the overload scenario."`

	Shard        Shard     `default:"0/1" placeholder:"I/N" help:"Generate part I, from 0, of N. Needs --start-time."`
	StartTime    Timestamp `placeholder:"TIME" help:"When loading starts, as Unix seconds or RFC 3339; the same for all shards. Default: now."`
	HistorySpeed float64   `default:"10" help:"Seconds of history that the shards load per second, in lockstep. Without shards there is no limit."`

	// KeepTimeline adds the measurements of each second to the report, for Report.Restrict.
	KeepTimeline bool `kong:"-"`
	// DefersRules means that the caller loads the workload's rules when the warm-up begins.
	DefersRules bool `kong:"-"`
	// Transport, if not nil, replaces the network, for servers in the same process.
	Transport http.RoundTripper `kong:"-"`
	// Logger receives the first few errors of each kind. It may be nil.
	Logger *slog.Logger `kong:"-"`
	// OnProgress, if not nil, receives the measurements of each progress interval.
	OnProgress func(report.Span) `kong:"-"`
	// OnPhase, if not nil, is called as each phase begins, with one of the Phase constants or the
	// name of a scenario's phase.
	OnPhase func(name string) `kong:"-"`
}

// DefaultConfig returns the defaults of the command line. The caller sets Targets.
func DefaultConfig() Config {
	var config Config
	if err := kong.ApplyDefaults(&config); err != nil {
		panic(fmt.Sprintf("invalid default in the tags of loadgen.Config: %v", err))
	}
	return config
}

// Shard selects one of Count disjoint parts of the targets and queries.
type Shard struct{ Index, Count int }

// UnmarshalText parses "I/N".
func (s *Shard) UnmarshalText(text []byte) error {
	index, count, _ := strings.Cut(string(text), "/")
	var indexErr, countErr error
	s.Index, indexErr = strconv.Atoi(index)
	s.Count, countErr = strconv.Atoi(count)
	if indexErr != nil || countErr != nil {
		return fmt.Errorf("shard %q is not of the form I/N", text)
	}
	return nil
}

func (s Shard) owns(index int) bool { return index%s.Count == s.Index }

// Timestamp is a Unix time in milliseconds.
type Timestamp int64

// UnmarshalText parses Unix seconds or RFC 3339.
func (t *Timestamp) UnmarshalText(text []byte) error {
	if seconds, err := strconv.ParseFloat(string(text), 64); err == nil {
		*t = Timestamp(seconds * 1000)
		return nil
	}
	parsed, err := time.Parse(time.RFC3339, string(text))
	if err != nil {
		return fmt.Errorf("time %q is neither Unix seconds nor RFC 3339", text)
	}
	*t = Timestamp(parsed.UnixMilli())
	return nil
}

// ToTime returns the zero time for 0.
func (t Timestamp) ToTime() time.Time {
	if t == 0 {
		return time.Time{}
	}
	return time.UnixMilli(int64(t))
}

// applyWorkload resolves the settings that depend on the workload.
func (c *Config) applyWorkload(mix *querymix.Mix) {
	if c.Sender == "auto" {
		c.Sender = "mixed"
		if c.Name == Kubernetes {
			c.Sender = "batched"
		}
	}
	if c.Name == Moraine {
		c.VariableChanges = 0
	}
	if len(mix.RecordingRules) > 0 {
		c.AlertQueries = false // The alerts are in one file with the recording rules.
	}
}

func (c *Config) validate() error {
	var problems []error
	require := func(condition bool, format string, arguments ...any) {
		if !condition {
			problems = append(problems, fmt.Errorf(format, arguments...))
		}
	}
	require(len(c.Targets) > 0, "--target is required")
	for _, target := range c.Targets {
		parsed, err := url.Parse(target)
		require(err == nil && (parsed.Scheme == "http" || parsed.Scheme == "https") && parsed.Host != "", "--target %q is not an http or https URL", target)
	}
	require(min(c.History, c.WritesOnly, c.Warmup, c.Duration, c.Visibility) >= 0, "--history, --writes-only, --warmup, --duration and --visibility must not be negative")
	require(min(c.ReplacedPanels, c.VariableChanges) >= 0 && max(c.ReplacedPanels, c.VariableChanges) <= 1, "--replaced-panels and --variable-changes must be from 0 to 1")
	require(c.ExpensiveRate >= 0.001 && c.ExpensiveRate <= 10_000, "--expensive-rate %g is outside 0.001 to 10000", c.ExpensiveRate)
	require(min(c.Progress, c.Refresh, c.QueryTimeout, c.WriteTimeout, c.PhaseDuration, c.PauseDuration) >= time.Millisecond,
		"--progress, --refresh, --query-timeout, --write-timeout, --phase-duration and --pause-duration must be at least 1ms")
	require(min(c.Reordered, c.Resent, c.Late) >= 0 && c.Reordered+c.Resent+c.Late <= 1, "--reordered, --resent and --late must be fractions with a sum of at most 1")
	require(min(c.WriteConcurrency, c.CheckSeries, c.LateSamples) > 0, "--write-concurrency, --check-series and --late-samples must be positive")
	require(c.CheckCores >= 0 && c.CheckCores <= 1, "--check-cores %g is outside 0 to 1", c.CheckCores)
	require(c.Shard.Index >= 0 && c.Shard.Index < c.Shard.Count, "--shard %d/%d needs 0 <= I < N", c.Shard.Index, c.Shard.Count)
	require(c.Shard.Count <= 1 || c.StartTime != 0, "--shard needs a --start-time that all shards share")
	require(c.StartTime == 0 || time.Since(time.UnixMilli(int64(c.StartTime))).Abs() < 24*time.Hour, "--start-time is more than 24 hours from now")
	require(c.BulkSpan >= time.Minute && c.BulkSpan <= 5*time.Minute, "--bulk-span %s is outside 1m to 5m", c.BulkSpan)
	require(c.HistorySpeed > 1, "--history-speed %g must exceed 1", c.HistorySpeed)
	return errors.Join(problems...)
}

// WriteRuleFiles writes the files of querymix.Mix.MarshalFiles, and creates outputDirectory if needed.
func (w Workload) WriteRuleFiles(outputDirectory string) error {
	_, mix, err := w.Build(time.Now())
	if err != nil {
		return err
	}
	files, err := mix.MarshalFiles()
	err = errors.Join(err, os.MkdirAll(outputDirectory, 0o755))
	for name, content := range files {
		err = errors.Join(err, os.WriteFile(filepath.Join(outputDirectory, name), content, 0o644))
	}
	return err
}

// Build returns the workload's fleet and initial query mix, whose panels name the pods that exist
// at queryTime. The rules do not depend on queryTime.
func (w Workload) Build(queryTime time.Time) (*fleet.Fleet, *querymix.Mix, error) {
	if w.Tenants != 0 {
		if w.Tenants < 0 || w.Hosts%w.Tenants != 0 || w.Fleets != 0 || w.Name == Kubernetes {
			return nil, nil, fmt.Errorf("--tenants is %d; it must divide --hosts, and excludes --fleets and --workload kubernetes, whose panels need recording rules", w.Tenants)
		}
		w.Fleets, w.Hosts = w.Tenants, w.Hosts/w.Tenants
	}
	if w.Fleets > 0 && w.PooledQuantiles {
		return nil, nil, errors.New("--fleets cannot restrict the panels of --pooled-quantiles to one fleet; omit one of the flags")
	}
	scale := func(count, full, minimum int) int {
		if count >= 0 {
			return count
		}
		return max(minimum, full*w.Hosts/fullHosts)
	}
	f, err := fleet.New(fleet.Config{
		Seed: w.Seed, Hosts: w.Hosts, SeriesPerHost: w.SeriesPerHost, Interval: w.ScrapeInterval.Milliseconds(),
		IsKubernetes: w.Name == Kubernetes, PodChurn: w.PodChurn, MemberCount: w.Fleets, HasNativeHistograms: w.NativeHistograms,
		ExporterSeries: scale(w.ExporterSeries, fullExporterSeries*w.SeriesPerHost/fullSeriesPerHost, 1),
	})
	if err != nil {
		return nil, nil, err
	}
	config := querymix.Config{
		Seed: fleet.Hash(w.Seed, w.QuerySeed), Panels: scale(w.Panels, fullPanels, 20), Alerts: scale(w.Alerts, fullAlerts, 4),
		HasRealClients: w.Name != Moraine, Time: queryTime, OmitsGlobal: w.Tenants > 0,
		ShufflePopularity: w.QuerySeed != 0, OtherSteps: w.OtherSteps, PooledQuantiles: w.PooledQuantiles,
	}
	for _, step := range w.OtherSteps {
		if step < time.Millisecond {
			return nil, nil, fmt.Errorf("--other-steps has %s, which is under 1ms", step)
		}
	}
	if w.QueriesFile != "" {
		text, err := os.ReadFile(w.QueriesFile)
		if err == nil {
			config.Templates, err = querymix.ParseTemplates(string(text))
		}
		if err != nil {
			return nil, nil, fmt.Errorf("--queries-file %s: %w", w.QueriesFile, err)
		}
	}
	return f, querymix.New(f, config), nil
}
