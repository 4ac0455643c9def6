// Package quota applies operators' limits on what a vhost or a user has in the whole cluster: connections, channels and stored bytes.
// It knows nothing of the clients that it counts.
package quota
