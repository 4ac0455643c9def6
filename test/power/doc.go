// Package power cuts the power of real nodes under load, in a way that really loses what they have not synced.
//
// A kill keeps the kernel's cache. Here each node has an ext4 of its own, on a loop device over
// an image in memory. A cut seals the image, so that no further byte reaches it, and the node
// later boots from a copy. The kernel logs I/O errors for those devices, which is expected.
//
// A missing sync of a directory does not show, since ext4 commits all names with the next sync
// that needs its journal. The simulator's disk covers that.
//
// The tests need Linux, root, loop devices and mkfs.ext4, and skip themselves elsewhere.
package power
