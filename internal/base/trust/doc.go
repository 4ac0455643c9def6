// Package trust decides, at each start, whether a node's disk still holds every promise
// that its replicas have made. A promise is a vote, an acknowledgement or a new term.
//
// A disk that was restored from a snapshot looks like any other from inside. So a replica
// is in doubt after a restart, unless something that did not go back with the disk shows
// that it need not be:
//
//   - The machine's [Memory] holds a mark of the disk's last sync. That covers a crash or a
//     kill, and is the only evidence that the metadata's own replica has.
//   - The metadata holds the node's last [Registration], and the disk says that this very run
//     stopped in order. That covers a planned reboot.
//
// Other nodes' marks, the Registration and the machine's anchor can prove that the disk is an old one.
// A replica asks the same questions after a known loss as after a possible one. The difference is that a
// majority which is known to be old never goes on without an operator.
//
// The disk remembers two runs and two marks, and no history. What it does not remember proves
// nothing, and a start that never got as far as [Disk.Judge] changes no verdict.
//
// The package has no clock and no network. Package rejoin says how a replica ends its doubt,
// and test/model/evidence checks that no verdict is better than the truth.
package trust
