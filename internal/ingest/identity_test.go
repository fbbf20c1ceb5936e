package ingest

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/relabel"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pmetric/pmetricotlp"

	"panedb/internal/ingest/otlp/otlptest"
	"panedb/internal/tenant"
	"panedb/internal/tenant/runtimeconfig"
	"panedb/internal/topology"
)

// labelChange is the extra_label parameters and the metric_relabel_configs of a write.
type labelChange struct {
	extraLabels []string
	rules       []*relabel.Config
}

// listRemovals returns each way to remove the labels names.
func listRemovals(names ...string) map[string]labelChange {
	var removal, overwrite, drop labelChange
	for _, name := range names {
		removal.extraLabels, overwrite.extraLabels = append(removal.extraLabels, name+"="), append(overwrite.extraLabels, name+"=all")
		drop.rules = append(drop.rules, &relabel.Config{Action: relabel.LabelDrop, Regex: relabel.MustNewRegexp(name)})
	}
	return map[string]labelChange{"removal": removal, "overwrite": overwrite, "labeldrop": drop}
}

func (c labelChange) sendRequest(node *testNode, handler http.HandlerFunc, body []byte, headers ...string) *httptest.ResponseRecorder {
	node.service.config.Tenants = relabelingTenants{limits: runtimeconfig.Limits{RelabelConfigs: c.rules}}
	return sendRequest(func(writer http.ResponseWriter, request *http.Request) {
		request.URL.RawQuery = url.Values{"extra_label": c.extraLabels}.Encode()
		handler(writer, request)
	}, body, headers...)
}

// sendPoints returns the message of the partial success.
func (c labelChange) sendPoints(node *testNode, points ...otlptest.Point) string {
	reply, response := c.sendRequest(node, node.service.ServeOTLP, otlptest.MarshalRequest(points...), "Content-Type", protobufMediaType), pmetricotlp.NewExportResponse()
	require.Equal(node.cluster.t, http.StatusOK, reply.Code, reply.Body.String())
	require.NoError(node.cluster.t, response.UnmarshalProto(reply.Body.Bytes()))
	return response.PartialSuccess().ErrorMessage()
}

func (c *testCluster) listSamplesOf(name string) (selected []Sample) {
	for _, sample := range c.listSamples() {
		if sample.Labels.Get("__name__") == name {
			selected = append(selected, sample)
		}
	}
	return selected
}

func newPodStream(name string, kind otlptest.Kind, pod string) otlptest.Stream {
	return otlptest.Stream{Resource: otlptest.Attributes{"service.name": "shop", "k8s.pod.name": pod}, Name: name, Kind: kind}
}

func TestChangeOfLabelsMergesNoStreamsSilently(t *testing.T) {
	for name, change := range listRemovals("otel_resource_hash", "k8s_pod_name", "route", "instance") {
		for difference, setValue := range map[string]func(stream *otlptest.Stream, value string){
			"resource":  func(stream *otlptest.Stream, value string) { stream.Resource["k8s.pod.name"] = value },
			"instance":  func(stream *otlptest.Stream, value string) { stream.Resource["service.instance.id"] = value },
			"attribute": func(stream *otlptest.Stream, value string) { stream.Attributes = otlptest.Attributes{"route": value} },
		} {
			t.Run(name+" of "+difference, func(t *testing.T) {
				cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1})
				for range 2 {
					for index, value := range []string{"a", "b"} {
						deltas, counter := newPodStream("orders", otlptest.DeltaSum, "pod"), newPodStream("requests", otlptest.CumulativeSum, "pod")
						setValue(&deltas, value)
						setValue(&counter, value)
						require.Empty(t, change.sendPoints(cluster.nodes[0], deltas.NewPoint(testNow, 1)))
						if message := change.sendPoints(cluster.nodes[0], counter.NewPoint(testNow+int64(index), 1)); index == 0 {
							require.Empty(t, message)
						} else {
							require.Contains(t, message, "otlp-collision: 1 refused")
						}
					}
				}
				require.Len(t, cluster.listSamplesOf("orders"), 2)
				require.Len(t, cluster.listSamplesOf("requests"), 1)
			})
		}
	}
}

func TestSeriesContinuesAcrossRemovedScopeVersions(t *testing.T) {
	for _, change := range listRemovals("otel_scope_version", "otel_scope_schema_url") {
		cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1})
		for index := range int64(2) {
			scope := otlptest.Scope{Name: "library", Version: fmt.Sprint(index), SchemaURL: fmt.Sprint(index)}
			require.Empty(t, change.sendPoints(cluster.nodes[0], otlptest.Stream{Name: "m", Scope: scope}.NewPoint(testNow+index, 1)))
		}
	}
}

func TestAttributeTypesKeepResourcesAndScopesApart(t *testing.T) {
	for _, values := range [][2]any{{1, "1"}, {true, "true"}, {1, 1.0}, {1.5, "1.5"}, {[]any{1}, "[1]"}, {map[string]any{}, "{}"}, {[]byte("abc"), "YWJj"}} {
		cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1})
		for index, value := range values {
			attributes := otlptest.Attributes{"shard": value}
			for _, stream := range []otlptest.Stream{{Name: "a", Resource: attributes}, {Name: "b", Scope: otlptest.Scope{Attributes: attributes}}} {
				rejectedCount, _ := cluster.nodes[0].sendPoints(stream.NewPoint(testNow+int64(index), 1))
				require.Equal(t, index, rejectedCount, "%#v", value)
				stream.Name, stream.Kind = "orders_"+stream.Name, otlptest.DeltaSum
				cluster.nodes[0].savePoints(stream.NewPoint(testNow, 1))
			}
		}
		require.Len(t, cluster.listSamplesOf("orders_a"), 2)
		require.Len(t, cluster.listSamplesOf("orders_b"), 2)
	}
}

// A stream with removed labels must neither collide with itself nor double a resent delta when the cluster is upgraded.
func TestUpgradeKeepsTheIdentityOfStreamsWithRemovedLabels(t *testing.T) {
	cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1})
	cluster.layout.ClusterVersion, cluster.layout.FoundingVersion = topology.ClusterVersion5, topology.ClusterVersion5
	change := listRemovals("otel_resource_hash", "k8s_pod_name")["removal"]
	sendExport := func(pod string, offset int64) string {
		return change.sendPoints(cluster.nodes[0],
			newPodStream("orders", otlptest.DeltaSum, pod).NewPoint(testNow+offset, 1), newPodStream("requests", otlptest.CumulativeSum, pod).NewPoint(testNow+offset, 1))
	}
	require.Empty(t, sendExport("a", 0))
	cluster.layout.ClusterVersion = topology.ClusterVersion6
	cluster.documents.values[topology.IdentitySwitchDocument] = fmt.Append(nil, testNow+60_000)
	for minute := range int64(8) {
		require.Empty(t, sendExport("a", minute*60_000))
	}
	require.Contains(t, sendExport("b", 7*60_000), "otlp-collision: 1 refused")
	require.Len(t, cluster.listSamplesOf("orders"), 9)
}

func TestDeltasKeepTheirTemporalityLabel(t *testing.T) {
	for name, change := range listRemovals(topology.TemporalityLabel) {
		cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1})
		require.Empty(t, change.sendPoints(cluster.nodes[0], otlptest.Stream{Name: "orders", Kind: otlptest.DeltaSum}.NewPoint(testNow, 1)))
		require.Equal(t, []string{`{__name__="orders", otel_temporality="delta"} @0 1`}, cluster.readSamples(), name)
	}
}

func TestAddedReplicaLabelKeepsTheSendersOfTheBody(t *testing.T) {
	rule := relabel.DefaultRelabelConfig
	rule.TargetLabel, rule.Replacement, rule.NameValidationScheme = "__replica__", "gateway", model.UTF8Validation
	for _, change := range []labelChange{{extraLabels: []string{"__replica__=gateway"}}, {extraLabels: []string{"prometheus_replica=gateway"}}, {rules: []*relabel.Config{&rule}}} {
		cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1})
		for index := range int64(12) {
			line := fmt.Appendf(nil, `up{prometheus_replica="%d"} 1 %d`, index%2, testNow+index*7_500)
			requireReply(t, change.sendRequest(cluster.nodes[0], cluster.nodes[0].service.ServeTextImport, line), http.StatusNoContent, 1, 0)
		}
		require.Len(t, cluster.listSamples(), 6)
	}
}

// A node of release bbeab1f ignores the replica label of the body, so its writes equal those without that label.
func TestUpgradeLosesNoSampleOfASenderWithTwoReplicaLabels(t *testing.T) {
	const scrapeCount = 48
	cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1})
	cluster.layout.ClusterVersion, cluster.layout.FoundingVersion = topology.ClusterVersion5, topology.ClusterVersion5
	change, random := labelChange{extraLabels: []string{"__replica__=site"}}, rand.New(rand.NewPCG(1, 1))
	for index := range int64(scrapeCount) {
		series := `up{prometheus_replica="a"}`
		if index >= scrapeCount-8 {
			cluster.layout.ClusterVersion = topology.GetMaxClusterVersion()
		} else if random.IntN(3) == 0 {
			series = "up"
		}
		line := fmt.Appendf(nil, "%s 1 %d", series, testNow+(index-scrapeCount)*10_000)
		requireReply(t, change.sendRequest(cluster.nodes[0], cluster.nodes[0].service.ServeTextImport, line), http.StatusNoContent, 1, 0)
	}
	require.Len(t, cluster.listSamples(), scrapeCount)
}

func TestRelabelingEndsNoSeriesAtTheLabelSwitch(t *testing.T) {
	cluster := startMixedCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1})
	cluster.finishUpgrade(0)
	point := otlptest.Stream{Name: "m", Scope: otlptest.Scope{Name: "library"}}.NewPoint(testNow, 1)
	require.Empty(t, listRemovals("otel_scope_name")["labeldrop"].sendPoints(cluster.nodes[0], point))
	require.Equal(t, []string{`{__name__="m"} @0 1`}, cluster.readSamples())
}

func TestTargetInfoHasEveryResourceAttribute(t *testing.T) {
	for expected, resource := range map[string]otlptest.Attributes{
		`{job="batch"}`:                      {"job": "batch"},
		`{instance="host"}`:                  {"instance": "host"},
		`{exported_job="batch", job="shop"}`: {"service.name": "shop", "job": "batch"},
		`{exported___name__="x", exported_instance="host", exported_otel_resource_hash="1", instance="pod"}`: {
			"service.instance.id": "pod", "instance": "host", "__name__": "x", "otel.resource.hash": "1",
		},
	} {
		cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1})
		cluster.nodes[0].savePoints(otlptest.Stream{Name: "m", Resource: resource}.NewPoint(testNow, 1))
		requireResourceInfo(t, cluster, "target_info", expected)
	}
}

// Two series of target_info without job and instance would fail every join on those labels.
func TestResourceWithoutAServiceHasItsAttributesOutsideTargetInfo(t *testing.T) {
	for expected, resource := range map[string]otlptest.Attributes{
		`{k8s_deployment_name="cart"}`: {"k8s.deployment.name": "cart"},
		`{service_namespace="shop"}`:   {"service.namespace": "shop"},
	} {
		cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1})
		cluster.nodes[0].savePoints(otlptest.Stream{Name: "m", Resource: resource}.NewPoint(testNow, 1))
		require.Empty(t, cluster.listSamplesOf("target_info"))
		requireResourceInfo(t, cluster, "otel_resource_info", expected)
	}
}

// requireResourceInfo checks the only series of name, which describes the resource of the metric m.
func requireResourceInfo(t *testing.T, cluster *testCluster, name, expected string) {
	infos := cluster.listSamplesOf(name)
	require.Len(t, infos, 1, expected)
	require.Equal(t, cluster.listSamplesOf("m")[0].Labels.Get("otel_resource_hash"), infos[0].Labels.Get("otel_resource_hash"))
	require.Equal(t, expected, labels.NewBuilder(infos[0].Labels).Del("__name__", "otel_resource_hash").Labels().String())
}

func TestUpgradeAndRestoreKeepTheSeriesOfTypedText(t *testing.T) {
	for _, isRestored := range []bool{false, true} {
		cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1})
		if isRestored {
			cluster.documents.values[topology.IdentitySwitchDocument] = fmt.Append(nil, testNow-60_000)
		} else {
			cluster.layout.FoundingVersion = topology.ClusterVersion5
		}
		body := "a_bucket{le=\"2\"} 1\n# TYPE b histogram\nb_bucket{le=\"1\"} 2\n# TYPE c summary\nc{quantile=\"0.50\"} 3\n"
		requireReply(t, sendRequest(cluster.nodes[0].service.ServeTextImport, []byte(body)), http.StatusNoContent, 3, 0)
		require.Equal(t, []string{`{__name__="a_bucket", le="2"} @0 1`, `{__name__="b_bucket", le="1.0"} @0 2`, `{__name__="c", quantile="0.5"} @0 3`}, cluster.readSamples())
	}
}

// This is an expected failure: the correct result is one series.
func TestUpgradedClusterSplitsABucketWithAndWithoutItsType(t *testing.T) {
	cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1})
	cluster.layout.FoundingVersion = topology.ClusterVersion5
	for _, comment := range []string{"# TYPE a histogram\n", ""} {
		requireReply(t, sendRequest(cluster.nodes[0].service.ServeTextImport, []byte(comment+`a_bucket{le="1"} 1`)), http.StatusNoContent, 1, 0)
	}
	require.Len(t, cluster.readSamples(), 2)
}

func TestTypeCommentChangesNoSeries(t *testing.T) {
	for contentType, ending := range map[string]string{"text/plain": "", openMetricsMediaType: "# EOF\n"} {
		cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1})
		for _, comments := range [][2]string{{"# TYPE a histogram\n", "# TYPE b summary\n"}, {}} {
			body := comments[0] + "a_bucket{le=\"1\"} 1\n" + comments[1] + "b{quantile=\"0.50\"} 2\n" + ending
			requireReply(t, sendRequest(cluster.nodes[0].service.ServeTextImport, []byte(body), "Content-Type", contentType), http.StatusNoContent, 2, 0)
		}
		require.Equal(t, []string{`{__name__="a_bucket", le="1"} @0 1`, `{__name__="b", quantile="0.50"} @0 2`}, cluster.readSamples())
	}
}

func TestClientCannotWriteTheStateOfRules(t *testing.T) {
	cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 2})
	node, own := cluster.nodes[0], labels.FromStrings("__name__", "panedb_rule_stored", "panedb_rule", "a")
	require.NoError(t, node.service.Append(t.Context(), []Sample{{Labels: own, Timestamp: testNow, Value: 1}}, AppendOptions{Recorded: true}))
	requireReply(t, node.writeSeries(newSeries(1, 2, "__name__", "panedb_rule_stored", "panedb_rule", "a")), http.StatusNoContent, 1, 0)
	text := "panedb_rule_evaluated{A=\"1\"} 3\npanedb_rule_point{panedb_rule=\"a\"} 4\npanedb_rule_point{panedb_deltas_of=\"a\"} 5\npanedb_rule_evaluations_total 6\n"
	requireReply(t, sendRequest(node.service.ServeTextImport, []byte(text)), http.StatusNoContent, 4, 0)
	line := fmt.Appendf(nil, `{"metric":{"__name__":"panedb_rule_failed"},"values":[7],"timestamps":[%d]}`, testNow)
	requireReply(t, sendRequest(node.service.ServeJSONImport, line), http.StatusNoContent, 1, 0)
	node.savePoints(otlptest.Stream{Name: "panedb.rule.checked"}.NewPoint(testNow, 8))
	requireReply(t, labelChange{extraLabels: []string{"__name__=panedb_rule_held"}}.sendRequest(node, node.service.ServeTextImport, []byte("m 9")), http.StatusNoContent, 1, 0)
	require.ElementsMatch(t, []string{
		`{__name__="panedb_rule_stored", panedb_rule="a"} @0 1`,
		`{__name__="exported_panedb_rule_stored", panedb_rule="a"} @1 2`,
		`{A="1", __name__="exported_panedb_rule_evaluated"} @0 3`,
		`{__name__="exported_panedb_rule_point", panedb_rule="a"} @0 4`,
		`{__name__="panedb_rule_point", panedb_deltas_of="a"} @0 5`,
		`{__name__="panedb_rule_evaluations_total"} @0 6`,
		`{__name__="exported_panedb_rule_failed"} @0 7`,
		`{__name__="exported_panedb_rule_checked"} @0 8`,
		`{__name__="exported_panedb_rule_held"} @0 9`,
	}, cluster.readSamples())
}

// relabelingTenants gives every tenant limits, which have no rate and no series limit.
type relabelingTenants struct {
	Tenants
	limits runtimeconfig.Limits
}

func (relabelingTenants) RegisterTenant(context.Context, tenant.ID) error { return nil }
func (f relabelingTenants) GetLimits(tenant.ID) *runtimeconfig.Limits     { return &f.limits }
func (relabelingTenants) RecordWrite(tenant.ID, int, int, int)            {}

func (relabelingTenants) IsOverRate(tenant.ID) bool { return false }

func TestRestartedProcessContinuesASeriesWithRemovedLabels(t *testing.T) {
	for name, change := range listRemovals("otel_resource_hash", "k8s_pod_name") {
		cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1})
		sendPoint := func(pod string, startOffset, offset int64, value float64) string {
			point := newPodStream("requests", otlptest.CumulativeSum, pod).NewPoint(testNow+offset, value)
			point.Start = (testNow + startOffset) * 1e6
			return change.sendPoints(cluster.nodes[0], point)
		}
		require.Empty(t, sendPoint("old", -60_000, 0, 100), name)
		require.Contains(t, sendPoint("concurrent", -1, 15_000, 5000), "otlp-collision", name)
		require.Empty(t, sendPoint("new", 5000, 20_000, 1), name)
		require.Empty(t, sendPoint("old", -60_000, 0, 100), "%s: a resend", name)
		require.Empty(t, sendPoint("old", -60_000, 3000, 101), "%s: a late last export", name)
		require.Contains(t, sendPoint("old", -60_000, 30_000, 102), "otlp-collision", name)
		require.Empty(t, sendPoint("new", 5000, 35_000, 2), name)
		require.Empty(t, sendPoint("old", 36_000, 50_000, 7), "%s: a rollback", name)
		require.Contains(t, sendPoint("new", 5000, 55_000, 3), "otlp-collision", name)
		require.Equal(t, []float64{100, 101, 1, 2, 7}, cluster.listValues("requests"), name)
	}
}

func TestRunsOfAProcessContinueASeriesInAnyOrder(t *testing.T) {
	cluster, change := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1}), listRemovals("otel_resource_hash", "k8s_pod_name")["removal"]
	sendPoint := func(pod, offset int64) string {
		return change.sendPoints(cluster.nodes[0], newPodStream("requests", otlptest.CumulativeSum, fmt.Sprint(pod)).NewPoint(testNow+offset, float64(pod)))
	}
	for _, run := range []int64{4, 1, 3, 0, 2} {
		require.Empty(t, sendPoint(run, run*60_000))
	}
	require.Contains(t, sendPoint(9, 59_500), "otlp-collision", "a concurrent stream")
	require.Equal(t, []float64{0, 1, 2, 3, 4}, cluster.listValues("requests"))
}

func TestScrapedTargetWithoutItsResourceHashOutlastsItsFailures(t *testing.T) {
	for _, change := range []labelChange{listRemovals("otel_resource_hash")["removal"], listRemovals("otel_resource_hash", "team")["labeldrop"], {rules: listReplicaRules("team")}} {
		cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1})
		for index, pid := range []string{"100", "", "200", "", "100"} {
			attributes, gauges := []string{"process_pid", pid}, []string{"scrape_samples=1", "up=1", "workers=3"}
			if pid == "" {
				attributes, gauges = nil, []string{"scrape_samples=0", "up=0", "workers"}
			}
			change.saveExports(cluster.nodes[0], formatScrape(int64(index)*15_000, attributes, gauges...))
		}
		require.Equal(t, []float64{1, 0, 1, 0, 1}, cluster.listValues("up"))
	}
}

func TestScrapedTargetsWithoutTheirResourceHashDoNotMerge(t *testing.T) {
	cluster, change := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1}), listRemovals("otel_resource_hash")["removal"]
	change.saveExports(cluster.nodes[0], formatScrape(0, []string{"region", "east"}, "up=1"))
	reply := change.sendRequest(cluster.nodes[0], cluster.nodes[0].service.ServeOTLP, formatRequest(formatScrape(1000, []string{"region", "west"}, "up=1")), "Content-Type", "application/json")
	require.Contains(t, reply.Body.String(), "otlp-collision")
}

func TestStreamsWhoseStartsMoveDoNotAlternate(t *testing.T) {
	cluster, change := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1}), listRemovals("otel_resource_hash", "k8s_pod_name")["removal"]
	for index, pod := range "aababab" {
		message := change.sendPoints(cluster.nodes[0], newPodStream("requests", otlptest.CumulativeSum, string(pod)).NewPoint(testNow+int64(index)*10_000, float64(index)))
		require.Equal(t, pod == 'a' && index > 1, message != "", index)
	}
	require.Equal(t, []float64{0, 1, 2, 4, 6}, cluster.listValues("requests"))
}

// "1.9" is the text of a number, and "1.10" is not. The upgraded cluster has its merge switch during the first run.
func TestRestartWithAnotherAttributeTypeContinuesASeries(t *testing.T) {
	cluster, change := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1}), listRemovals("otel_resource_hash")["removal"]
	cluster.documents.values[topology.MergeSwitchDocument] = fmt.Append(nil, testNow-400_000)
	for index := range int64(20) {
		version, startOffset := "1.9", int64(-600_000)
		if index >= 16 {
			version, startOffset = "1.10", -40_000
		}
		point := otlptest.Stream{Resource: otlptest.Attributes{"service.version": version}, Name: "m", Kind: otlptest.CumulativeSum}.NewPoint(testNow-500_000+index*30_000, 1)
		point.Start = (testNow + startOffset) * 1e6
		require.Empty(t, change.sendPoints(cluster.nodes[0], point), index)
	}
}

func (c *testCluster) listValues(name string) (values []float64) {
	for _, sample := range c.listSamplesOf(name) {
		values = append(values, sample.Value)
	}
	return values
}
