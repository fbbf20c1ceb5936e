#!/usr/bin/env bash
# Writes a data directory and its backup with a given binary, and archives them for upgrade_test.go.
# The archives of 0.1.0 are the output of the binary built from commit da79500, and the others that
# of the commit in their name. Never regenerate the archives of a release with a later binary.
# Those before 7a90b46 come from a version of this script without pairs, deltas and deletions.
# The admin token and the cluster key are left out; a node creates them when it starts.
#
# Usage: write-data-directory.sh BINARY PORT DATA-ARCHIVE BACKUP-ARCHIVE
set -euo pipefail
binary=$(realpath "$1") url=http://127.0.0.1:$2 archive=$(realpath "$3") backup_archive=$(realpath "$4")
start=1704067200 # 2024-01-01T00:00:00Z
cd "$(mktemp -d)"
cat > rules.yaml << 'END'
groups:
  - name: fixture
    rules:
      - {record: "requests:sum", expr: sum(requests_total)}
      - {alert: Firing, expr: 'requests_total{instance="h0"} > 962', for: 1m}
      - {alert: Pending, expr: 'requests_total{instance="h0"} > 962', for: 1h}
      - {alert: Early, expr: 'requests_total{instance="h0"} > 700', for: 1m}
      - {record: "obsolete:sum", expr: sum(obsolete)}
END
"$binary" serve --listen "127.0.0.1:$2" --partitions 4 --retention 100y --rules rules.yaml 2> log &
pid=$!
trap 'kill -9 $pid 2> /dev/null; rm -r "$PWD"' EXIT

send_request() { curl --silent --show-error --fail --retry 30 --retry-delay 1 --retry-connrefused --output /dev/null "$@"; }
import_text() { send_request --data-binary @- "$url/api/v1/import/prometheus"; }
wait_for_alert() { until curl --silent --globoff "$url/api/v1/rules?rule_name[]=$1" | grep '"firing"' > /dev/null; do sleep 1; done; }
wait_for_watermark() { send_request "$url/api/v1/query?query=1&time=$1&min_watermark=$1"; }

# Writes the scrapes from $1 through $2 of 6 hosts, 30 s apart, except one sample of host 0.
write_scrapes() {
  awk -v first="$1" -v last="$2" -v start=$start 'BEGIN {
    for (scrape = first; scrape <= last; scrape++) for (host = 0; host < 6; host++) {
      time = sprintf("%d000", start + 30 * scrape)
      printf "requests_total{instance=\"h%d\"} %d %s\n", host, (host + 1) * scrape, time
      if (host == 2) printf "obsolete{instance=\"h2\"} %d %s\n", scrape, time
      if (host != 0 || scrape != 965) printf "temperature{instance=\"h%d\"} %.2f %s\n", host, host + scrape % 7 / 4, time
    }
  }' | import_text
  wait_for_watermark $((start + 30 * $2))
}

# Writes a native histogram at scrape $1, with $2 observations in (1, 2] and 3 in (2, 4].
write_histogram() {
  send_request -H 'Content-Type: application/json' "$url/api/v1/otlp/v1/metrics" --data-binary '{"resourceMetrics": [{"scopeMetrics": [{"metrics": [{
    "name": "latency", "description": "Request latency.", "exponentialHistogram": {"aggregationTemporality": 2, "dataPoints": [{
      "timeUnixNano": "'$((start + 30 * $1))'000000000", "count": '$(($2 + 3))', "sum": 12.5, "scale": 0,
      "positive": {"offset": 0, "bucketCounts": ['"$2"', 3]}}]}}]}]}]}'
}

# Writes the scrapes from $1 through $2 from both replicas of a pair. Replica b scrapes 7 s earlier, and arrives second.
write_pair() {
  for scrape in $(seq "$1" "$2"); do
    echo "paired{instance=\"h1\",prometheus_replica=\"a\"} $scrape $((start + 30 * scrape))000" | import_text
    echo "paired{instance=\"h1\",prometheus_replica=\"b\"} $scrape.5 $((start + 30 * scrape - 7))000" | import_text
  done
}

# Writes, for each scrape from $1 through $2, a delta of 1 and two of 100 that end in one millisecond.
write_deltas() {
  for scrape in $(seq "$1" "$2"); do
    second=$((start + 30 * scrape - 1))
    send_request -H 'Content-Type: application/json' "$url/api/v1/otlp/v1/metrics" --data-binary '{"resourceMetrics": [{
      "resource": {"attributes": [{"key": "service.instance.id", "value": {"stringValue": "h3"}}]},
      "scopeMetrics": [{"scope": {"name": "shop", "version": "1"}, "metrics": [{"name": "orders", "sum": {"aggregationTemporality": 1, "dataPoints": [
        {"startTimeUnixNano": "'$((second - 30))'000200000", "timeUnixNano": "'$second'000000000", "asInt": 1},
        {"startTimeUnixNano": "'$second'000000000", "timeUnixNano": "'$second'000100000", "asInt": 100},
        {"startTimeUnixNano": "'$second'000100000", "timeUnixNano": "'$second'000200000", "asInt": 100}]}}]}]}]}'
  done
}

# Returns when the deletion is applied or, from release 67b4063 on, pending.
delete_scrapes() {
  curl --silent --write-out 'status %{http_code}' -H "Authorization: Bearer $(cat data/admin-token)" "$url/api/v1/admin/tsdb/delete_series" \
    --data "match[]=obsolete&start=$((start + 30 * $1))&end=$((start + 30 * $2))" | grep -E 'status 204|the deletion is committed;' > /dev/null
}

# Each 80 minutes seal a block in every partition, and the blocks are compacted.
write_histogram 0 1
write_scrapes 0 0
for first in 1 161 321 481 641; do write_scrapes $first $((first + 159)); done
wait_for_alert Early
delete_scrapes 100 199
write_pair 951 960
write_deltas 951 960
write_scrapes 801 960
sleep 5

# The rest stays in the write-ahead log, because the process is killed.
write_histogram 970 2
write_pair 961 970
write_deltas 961 970
write_scrapes 961 970
echo "temperature{instance=\"h0\"} 1000 $((start + 30 * 965))000" | import_text
wait_for_watermark $((start + 30 * 970))
wait_for_alert Firing
delete_scrapes 963 966
sleep 5 # The alert state is saved after its evaluation.
"$binary" backup backup --url "$url" --token-file data/admin-token
kill -9 $pid
wait $pid || true
trap 'rm -r "$PWD"' EXIT
tar --create --gzip --file "$archive" --owner 0 --group 0 --numeric-owner --exclude admin-token --exclude cluster-key --directory data .
tar --create --gzip --file "$backup_archive" --owner 0 --group 0 --numeric-owner --directory backup .
