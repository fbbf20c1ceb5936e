// Package rulestest runs rules on real stores and a real read path, with epochs and a clock that the test controls.
//
// It imports neither recording nor alerting, so that their internal tests can use it.
package rulestest
