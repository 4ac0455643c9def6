// Package uplink has what every part of a cell's front end shares: the way to the metadata and to the queues,
// and the brakes that charge a client for the work which it causes there.
package uplink
