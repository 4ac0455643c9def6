// Package publisher sends one channel's messages to their queues, in order, and finds out what became of each.
// It knows its channel only as a [Client].
package publisher
