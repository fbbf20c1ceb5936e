// Package alertstore is the replicated table of the alert rules' saved state.
//
// The state of a rule is records with one version, in the partition that its ID hashes to. A
// transaction applies only if its base version is current, so of two evaluators of a rule only one can commit.
package alertstore
