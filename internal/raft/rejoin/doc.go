// Package rejoin decides when a replica may take part in its group after a restart.
//
// Raft assumes that a synced write stays written. A disk that was restored from a snapshot
// has forgotten votes and acknowledgements that others rely on. Package trust says whether
// that may have happened. If so, the replica asks the other members how far they are until
// their answers cover every quorum (quorum.go). It then acts as if it had made every promise
// that it could have forgotten (state.go).
//
// A wait for a member ends when that member's own disk answers, or when an operator waives
// it, and in no other way. Another disk under the same name or address is not that member.
// Time enters only as View.Patient, which may delay a step but never allows one.
//
// The package is pure: it has no clock, disk or network. Package multiraft carries out
// its decisions, test/model checks them exhaustively, and docs/internals/rejoin.md argues them.
package rejoin
