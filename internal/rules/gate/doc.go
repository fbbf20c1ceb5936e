// Package gate decides, from the progress of producers and the cluster's faults, through which time the inputs of a rule are complete.
package gate
