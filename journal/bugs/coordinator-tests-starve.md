# The coordinator's test clusters did not become ready on a busy machine

**Found by** CI, in `go test -race ./cmd/... ./internal/...`.

**Symptom.** The tests that started together failed after 40 s with "the metadata group cannot proceed without node 1".

**Cause.** A founding waits for many fsyncs in sequence. While other processes linked and wrote, the median fsync took 260 ms and some took seconds. Even two clusters alone then needed 53 s, though they did become ready. The package also ran one cluster for each core, while the other packages used those cores.

**Fix.** These tests skip fsync, which none of them can observe because their crashes keep the page cache, and run at most 8 at a time. Their timeouts and assertions are unchanged. The tests of `internal/replica` and `test/` still sync.

**Test.** The package itself, under `-race` beside other tests.

**Cost.** None in the product, where a founding on such a disk stays slow.
