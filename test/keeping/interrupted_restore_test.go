package keeping

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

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
