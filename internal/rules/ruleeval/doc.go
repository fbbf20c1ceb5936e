// Package ruleeval is what recording and alert rules share: their Environment, the evaluation of an expression
// at many steps, the health of a rule, and the writing of samples and markers.
//
// A step that fails permanently fails alone. A write is retried until it is saved or refused permanently.
package ruleeval
