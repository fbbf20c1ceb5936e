package keeping

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/ingest/otlp/otlptest"
	"panedb/test/harness"
)

// The backup has two pending deletions. The command is killed when it has sent the samples of one and not yet that deletion.
func TestInterruptedRestoreResumesItsPendingDeletionsBesideASender(t *testing.T) {
	t.Parallel()
	source, end := startWithTwoHosts(t, 1, totalRule)
	harness.Import(t, source.URLs()[0], fmt.Sprintf(`load{instance="c"} 100 %d`, end))
	deletions := []url.Values{{"match[]": {`load{instance="b"}`}}, {"match[]": {`load{instance="c"}`}}}
	for _, deletion := range deletions {
		commitDeletion(t, source, deletion)
	}
	directory := t.TempDir()
	requireCommand(t, source, "backup", directory)
	for index := range int64(len(deletions)) {
		t.Run(fmt.Sprint("deletion ", index), func(t *testing.T) {
			t.Parallel()
			target := startWithRules(t, totalRule, map[string]any{})
			targetURL, err := url.Parse(target.URLs()[0])
			require.NoError(t, err)
			var deletionCount atomic.Int64
			isReached := make(chan struct{})
			proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				body, _ := io.ReadAll(r.Body) // The node refuses an incomplete body.
				if bytes.HasPrefix(body, []byte(`{"deletion"`)) && deletionCount.Add(1) == index+1 {
					close(isReached)
					<-r.Context().Done()
					return
				}
				r.Body = io.NopCloser(bytes.NewReader(body))
				httputil.NewSingleHostReverseProxy(targetURL).ServeHTTP(w, r)
			}))
			defer proxy.Close()
			command := newCommand(t, proxy.URL, target.AdminToken, "restore", directory)
			require.NoError(t, command.Start())
			exit := make(chan error, 1)
			go func() { exit <- command.Wait() }()
			select {
			case <-isReached:
				require.NoError(t, command.Process.Kill())
			case err := <-exit:
				t.Fatalf("the restore ended before deletion %d: %v", index, err)
			}

			harness.Import(t, target.URLs()[0], fmt.Sprintf("load{instance=\"b\"} 1000 %[1]d\nload{instance=\"c\"} 2000 %[1]d\n", end+minute))
			querySum(t, target, "load", end+minute)
			requireCommand(t, target, "restore", directory)
			require.Equal(t, 111.0, querySum(t, target, "total", end))
			finishDeletion(t, target, deletions[1])
			require.Equal(t, []float64{111, 1, 3001}, []float64{querySum(t, target, "total", end), querySum(t, target, "load", end), querySum(t, target, "load", end+minute)})
		})
	}
}

// The senders write after the restore has sent the samples of the first deletion, and before that begins.
// Both deletions select their series. The first run fails between that beginning and its confirmation.
func TestRestoredDeletionKeepsTheLateSamplesOfSenders(t *testing.T) {
	t.Parallel()
	for name, settings := range map[string]map[string]any{"equal settings": {}, "other replica labels": {"replica-label": []string{"prometheus_replica", "site"}}} {
		t.Run(name, func(t *testing.T) { verifyLateSamplesOfSenders(t, settings) })
	}
}

func verifyLateSamplesOfSenders(t *testing.T, targetSettings map[string]any) {
	t.Parallel()
	source, end := startWithTwoHosts(t, 1, totalRule)
	lastDeletion, directory := url.Values{"match[]": {"load"}}, t.TempDir()
	commitDeletion(t, source, url.Values{"match[]": {`load{instance="b"}`}})
	commitDeletion(t, source, lastDeletion)
	requireCommand(t, source, "backup", directory)

	target := startWithRules(t, totalRule, targetSettings)
	nodeURL := target.URLs()[0]
	parsedURL, err := url.Parse(nodeURL)
	require.NoError(t, err)
	var hasBegun atomic.Bool
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body) // The node refuses an incomplete body.
		if hasBegun.Load() {
			http.Error(w, "injected failure", http.StatusBadRequest)
			return
		} else if bytes.HasPrefix(body, []byte(`{"deletion"`)) {
			hasBegun.Store(true)
			harness.Import(t, nodeURL, fmt.Sprintf(`load{instance="b"} 100 %d`, end-1000))
			harness.Import(t, nodeURL, fmt.Sprintf(`load{instance="b",job="pair",prometheus_replica="x"} 1000 %d`, end-1000))
			harness.Import(t, nodeURL, fmt.Sprintf(`load{instance="c"} 10 %d`, end)) // Only its labels differ from those of a deleted sample.
			deltas := otlptest.Stream{Resource: otlptest.Attributes{"service.name": "shop", "service.instance.id": "b"}, Name: "load", Kind: otlptest.DeltaSum}
			harness.Export(t, nodeURL, deltas.NewPoint(end-1000, 10000))
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		httputil.NewSingleHostReverseProxy(parsedURL).ServeHTTP(w, r)
	}))
	defer proxy.Close()
	require.Error(t, newCommand(t, proxy.URL, target.AdminToken, "restore", directory).Run())
	requireCommand(t, target, "restore", directory)
	require.Equal(t, 11121.0, querySum(t, target, "sum_over_time(load[1m])", end))
	finishDeletion(t, target, lastDeletion)
	require.Equal(t, 11110.0, querySum(t, target, "sum_over_time(load[1m])", end))
}

func TestRestoreOfAPendingDeletionUsesOnlyItsTempDirectory(t *testing.T) {
	t.Parallel()
	source, _ := startWithTwoHosts(t, 1, totalRule)
	commitDeletion(t, source, hostDeletion)
	target, directory := startWithRules(t, totalRule, map[string]any{}), t.TempDir()
	requireCommand(t, source, "backup", directory)
	command := newCommand(t, target.URLs()[0], target.AdminToken, "restore", directory, "--temp-dir", t.TempDir())
	command.Env = append(command.Environ(), "TMPDIR="+directory+"/missing")
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// The first restore fails before it confirms its deletion, and that of a newer backup replaces it.
func TestRestoreConfirmsTheDeletionOfAnAbandonedOne(t *testing.T) {
	t.Parallel()
	source, end := startWithTwoHosts(t, 1, totalRule)
	deletion, directory := url.Values{"match[]": {`load{instance="b"}`}}, t.TempDir()
	commitDeletion(t, source, deletion)
	requireCommand(t, source, "backup", directory)
	target := startWithRules(t, totalRule, map[string]any{"partitions": 3})
	targetURL, err := url.Parse(target.URLs()[0])
	require.NoError(t, err)
	var hasBegun atomic.Bool
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body) // The node refuses an incomplete body.
		if hasBegun.Swap(hasBegun.Load() || bytes.HasPrefix(body, []byte(`{"deletion"`))) {
			http.Error(w, "injected failure", http.StatusBadRequest)
			return
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		httputil.NewSingleHostReverseProxy(targetURL).ServeHTTP(w, r)
	}))
	defer proxy.Close()
	require.Error(t, newCommand(t, proxy.URL, target.AdminToken, "restore", directory).Run())
	requireCommand(t, source, "backup", directory, "--keep", "1")
	output, err := runCommand(t, target, "restore", directory)
	require.Error(t, err)
	requireCommand(t, target, "restore", directory, "--abandon", regexp.MustCompile(`--abandon (\S+)`).FindStringSubmatch(output)[1])
	finishDeletion(t, target, deletion)
	require.Equal(t, []float64{11, 1}, []float64{querySum(t, target, "total", end), querySum(t, target, "load", end)})
}
