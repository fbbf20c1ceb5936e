// Package notifier is the client of Alertmanager's API.
package notifier
