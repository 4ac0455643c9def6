// Package fill fetches, from other members, the message bodies that a replica needs and
// does not have. Those are its holes. It is the one fetcher for new copies, for copies that
// have been away, and for damage.
//
// A hole is a log entry or a range of cold blocks. An entry is named by its index and term,
// or by its index alone if both ends know it to be committed in the same era. A block is named
// by its address and the era. Each name means the same bytes on every member. So a member
// serves a request without keeping any state, each piece may come from a different one, no
// leader is needed, and an answer is good however late it comes.
//
// A replica follows its group's log meanwhile. What consumers take is then no longer a hole,
// and nobody keeps anything for its sake. Blocks are fetched newest first while consumers remove
// the oldest, so the two meet, however fast the queue flows.
//
// Blocks travel with their checksums, in pooled buffers and on connections of their own. The loops only grant and account for them.
//
// Each replica with holes has a task, which works in rounds. A round offers every hole to every
// member, until one supplies it. If several have only a damaged copy, the task tries to put a
// sound one together from those (disk.Mend).
//
// A replica that cannot read an entry which it has yet to apply stops, and asks what became
// of that entry too:
//
//	a member has it                      it is written again
//	a member has checkpointed past it    that checkpoint is installed
//	a member has committed another       it was doomed, and is discarded with all after it
//	too many voters lack it              it was never committed, and is discarded likewise
//	none of these                        the replica waits, and says so
//
// These are the rules of Alagappan et al., "Protocol-Aware Recovery for Consensus-Based
// Storage" (FAST 2018), except that any replica applies them, and not only a leader.
// docs/internals/filling.md explains why a copy may follow the log before it has its bodies.
package fill
