package bench

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
)

const (
	// ruleFile holds the rules that a server evaluates while it is queried.
	ruleFile = "rules.yaml"
	// panedbRuleFile is the file that panedb reloads. It is empty or a copy of ruleFile.
	panedbRuleFile = "panedb-rules.yaml"
)

// server is how to run one kind of server. Its functions run in the instance's directory.
type server struct {
	name, binary string
	// configure writes the server's configuration and returns its flags.
	configure func(*instance) ([]string, error)
	// setRules starts or stops the recording rules. It is nil for a server that runs without them.
	setRules func(i *instance, enabled bool) error
	// measureDisk compacts the data as far as the server can be made to, and returns its size.
	measureDisk func(ctx context.Context, i *instance, sampleCount float64) (diskUsage, error)
}

// diskUsage is in bytes per sample.
type diskUsage struct{ samples, index float64 }

func (c *Config) listServers() []server {
	var servers []server
	if !c.SkipPanedb {
		s := server{name: Panedb, binary: c.Panedb, configure: configurePanedb, measureDisk: measurePanedbDisk}
		if c.hasOwnRules() {
			s.setRules = setPanedbRules
		}
		servers = append(servers, s)
	}
	if c.VictoriaMetrics != "" {
		s := server{name: VictoriaMetrics, binary: c.VictoriaMetrics, configure: configureVictoriaMetrics, measureDisk: measureVictoriaMetricsDisk}
		if c.RecordingRules && c.Vmalert != "" {
			s.setRules = setVictoriaMetricsRules
		} else {
			s.name += noRulesSuffix
		}
		servers = append(servers, s)
	}
	if c.Prometheus != "" {
		s := server{name: Prometheus, binary: c.Prometheus, configure: configurePrometheus, measureDisk: measurePrometheusDisk}
		if c.RecordingRules {
			s.setRules = setPrometheusRules
		} else {
			s.name += noRulesSuffix
		}
		servers = append(servers, s)
	}
	return servers
}

func configurePanedb(i *instance) ([]string, error) {
	return []string{
		"serve", "--data-dir=data", "--listen=" + i.address, fmt.Sprintf("--memory-limit=%dGiB", i.config.MemoryGib), "--rules=" + panedbRuleFile,
	}, writePanedbRules(i, false)
}

func writePanedbRules(i *instance, enabled bool) (err error) {
	content := []byte("groups: []\n")
	if enabled {
		if content, err = os.ReadFile(filepath.Join(i.directory, ruleFile)); err != nil {
			return err
		}
	}
	return os.WriteFile(filepath.Join(i.directory, panedbRuleFile), content, 0o644)
}

func setPanedbRules(i *instance, enabled bool) error {
	return errors.Join(writePanedbRules(i, enabled), i.main.command.Process.Signal(syscall.SIGHUP))
}

// measurePanedbDisk reports the blocks as they are: panedb has no call that forces a compaction.
func measurePanedbDisk(ctx context.Context, i *instance, sampleCount float64) (diskUsage, error) {
	var exposition strings.Builder
	if err := i.sendRequest(ctx, http.MethodGet, "/metrics", nil, nil, &exposition); err != nil {
		return diskUsage{}, err
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(strings.NewReader(exposition.String()))
	if err != nil {
		return diskUsage{}, err
	}
	getGauge := func(name string) (sum float64) {
		for _, metric := range families[name].GetMetric() {
			sum += metric.GetGauge().GetValue()
		}
		return sum
	}
	blockBytes, blockSamples := getGauge("panedb_block_bytes"), getGauge("panedb_block_samples")
	if blockSamples == 0 {
		return diskUsage{}, errors.New("no block is sealed yet; increase --history")
	}
	return diskUsage{blockBytes / blockSamples, (getGauge("panedb_store_disk_bytes") - blockBytes) / sampleCount}, nil
}

func configurePrometheus(i *instance) ([]string, error) {
	return []string{
		"--config.file=prometheus.yaml", "--storage.tsdb.path=data", "--web.listen-address=" + i.address,
		"--web.enable-remote-write-receiver", "--web.enable-admin-api", "--web.max-connections=20000",
		"--no-auto-gomaxprocs", "--query.max-samples=1000000000", "--query.timeout=5m",
		"--enable-feature=xor2-encoding,memory-snapshot-on-shutdown",
	}, writePrometheusConfig(i, "")
}

func writePrometheusConfig(i *instance, ruleFiles string) error {
	// Rules run a scrape interval late, so that they read complete scrapes.
	text := fmt.Sprintf("global: {rule_query_offset: 20s}\nstorage: {tsdb: {out_of_order_time_window: 15m}}\nrule_files: [%s]\n", ruleFiles)
	return os.WriteFile(filepath.Join(i.directory, "prometheus.yaml"), []byte(text), 0o644)
}

func setPrometheusRules(i *instance, enabled bool) error {
	ruleFiles := ""
	if enabled {
		ruleFiles = ruleFile
	}
	return errors.Join(writePrometheusConfig(i, ruleFiles), i.main.command.Process.Signal(syscall.SIGHUP))
}

// measurePrometheusDisk takes a snapshot, which writes the head as a compacted block.
func measurePrometheusDisk(ctx context.Context, i *instance, sampleCount float64) (diskUsage, error) {
	if err := i.sendRequest(ctx, http.MethodPost, "/api/v1/admin/tsdb/snapshot", nil, nil, nil); err != nil {
		return diskUsage{}, err
	}
	return diskUsage{i.sumFileSizes("data/snapshots/*/*/chunks/*") / sampleCount, i.sumFileSizes("data/snapshots/*/*/index") / sampleCount}, nil
}

func configureVictoriaMetrics(i *instance) ([]string, error) {
	return []string{
		"-storageDataPath=data", "-httpListenAddr=" + i.address,
		fmt.Sprintf("-memory.allowedBytes=%d", i.config.MemoryGib<<30/10*6), // Its default share of a machine.
		"-dedup.minScrapeInterval=1ms",                                      // Removes resent samples only.
		"-search.disableAutoCacheReset",                                     // Otherwise each sample over 5 minutes late empties the result cache.
		"-search.maxUniqueTimeseries=100000000", "-search.maxSamplesPerQuery=0", "-search.maxSeries=100000000",
		"-search.maxQueryDuration=5m", "-search.maxQueueDuration=30s", "-search.logSlowQueryDuration=0",
		"-storage.trackMetricNamesStats=false",
	}, nil
}

func setVictoriaMetricsRules(i *instance, enabled bool) error {
	if !enabled {
		i.stopHelper()
		return nil
	}
	address, err := pickAddress()
	if err != nil {
		return err
	}
	return i.startHelper(i.config.Vmalert,
		"-rule="+ruleFile, "-datasource.url="+i.getURL(), "-remoteWrite.url="+i.getURL(), "-httpListenAddr="+address, "-notifier.blackhole")
}

func measureVictoriaMetricsDisk(ctx context.Context, i *instance, sampleCount float64) (diskUsage, error) {
	for _, path := range []string{"/internal/force_flush", "/internal/force_merge"} {
		if err := i.sendRequest(ctx, http.MethodGet, path, nil, nil, nil); err != nil {
			return diskUsage{}, err
		}
	}
	i.waitUntilIdle(ctx, 10*time.Minute) // The merge runs in the background.
	samples := i.sumFileSizes("data/data/small/*/*/*", "data/data/big/*/*/*")
	index := i.sumFileSizes("data/data/indexdb/*/*/*", "data/indexdb/*/*/*")
	return diskUsage{samples / sampleCount, index / sampleCount}, nil
}
