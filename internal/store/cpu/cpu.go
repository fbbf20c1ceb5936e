// Package cpu holds the platform-specific memory operations of the store:
// prefetches, stores without a fence, and huge pages. None of them changes a result.
package cpu
