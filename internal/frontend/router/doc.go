// Package router finds the queues of a message, by the exchanges for which the node has leases.
// A publish, a transaction and a dead letter all take their routes from a [Router], which waits for the brake and for missing leases.
package router
