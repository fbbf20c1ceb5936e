// Package buildinfo names the running release.
package buildinfo

// Version is set by the release build, with -ldflags -X.
var Version = "development"

// PrometheusVersion is the Prometheus release whose API and PromQL panedb follows.
const PrometheusVersion = "3.16.0"
