// Package rejoin decides when a replica may take part in its group after a restart.
//
// Raft assumes that a synced write stays written. A disk that was restored from a
// snapshot has forgotten votes and acknowledgements that others rely on, and from
// inside it looks like any other restart. So every restart is in doubt until one of
// two things settles it:
//
//   - Evidence shows that the disk forgot nothing (evidence.go). This is the usual
//     case, and involves no other member of the group.
//   - Enough members say how far they are (quorum.go). The replica then acts as if it
//     had made every promise that it could have forgotten (state.go).
//
// If neither is possible the replica waits, for as long as it takes, and can say for
// whom. Time enters only as View.Patient, which may delay a step but never allows one.
//
// The package is pure: it has no clock, disk or network. Package multiraft carries out
// its decisions, test/model checks them exhaustively, and docs/raft.md argues them.
package rejoin
