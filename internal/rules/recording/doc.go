// Package recording evaluates recording rules, for queries and for the store.
//
// A recorded point is computed on demand while late samples can change it, and
// stored when they no longer can. Both give the same value.
package recording
