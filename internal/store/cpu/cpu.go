// Package cpu holds the platform-specific memory operations of the store:
// prefetches, stores and huge pages. None of them changes a result.
package cpu
