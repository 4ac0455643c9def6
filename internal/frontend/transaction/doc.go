// Package transaction keeps a channel's publishes until their commit, and makes that atomic if it also settles deliveries.
// It knows its channel only as a [Channel]. journal/atomic-commits.md has the alternatives.
package transaction
