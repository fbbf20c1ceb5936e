// Package recording evaluates recording rules, for queries and for the store.
//
// Each recorded name has a boundary. Through it, a point is an ordinary sample. After it, a point is its
// expression over the samples of the query's epoch. The boundary passes a step when late samples can no
// longer change it. A deletion waits for the boundaries, and a restore pauses or adopts them.
package recording
