// Package simulation tests the epoch, watermark, metadata and allocation state machines together,
// in a seeded, deterministic simulation. It has only tests.
//
// The real epoch.Driver, epoch.Agent, watermark.Tracker, metadata.State, planner and message codecs
// run against models of Raft, the network, clocks and producers. Each seed injects message loss,
// duplication and reordering, crashes, pauses, lost disks, coordinator changes, clock skew,
// producer stalls and cluster outages. Safety is checked at every event. Then the faults stop, and
// the cluster must converge.
//
//	go test ./internal/coordinator/simulation -seeds 10000
//	go test ./internal/coordinator/simulation -seed 4711 -v
package simulation
