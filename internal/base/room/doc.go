// Package room is the ledger of a machine's disk, and holds the rules for who may use its room.
//
// From first used to last, the free space is:
//
//  1. The pool, which any message or new copy may take.
//  2. Reservations and earmarks for the copies that a drain will bring. Publishers are held before they take those.
//  3. What the alarm keeps back. Each vhost has a floor there, so that one vhost cannot stop another.
//  4. The system account, which is the log's spare files. No message may use it, so acks, votes and deletes always go on.
//
// Ledger counts the space. An Offer is what a node tells its peers of it, and decides each Request of a queue's leader.
// Floors counts what each vhost's queues hold.
//
// Nothing here is stored. Every figure is derived from the disk, from the copies or from the placement,
// so a restart forgets only the loans of loan.go. The package has no clock and starts no goroutine. See journal/room-ledger.md.
package room
