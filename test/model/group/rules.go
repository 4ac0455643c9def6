package group

// Rule is a set of the rules that Drover adds to Raft. A scene takes one out to show
// that it is needed. docs/internals/raft.md, or a page that it leads to, explains each.
type Rule uint64

const (
	// NoTimer: no timer ends the wait for answers.
	NoTimer Rule = 1 << iota
	// OwnDiskAnswers: nor does another disk under the member's name.
	OwnDiskAnswers
	// DoubtStays: a doubt stays on disk until the replica has caught up.
	DoubtStays
	// FloorForVotes: a replica votes for no log below its floor.
	FloorForVotes
	// FloorForStanding: nor does it stand with one.
	FloorForStanding
	// EnterTerm: it enters the highest term among the answers.
	EnterTerm
	// SpendVote: it counts as having voted in that term.
	SpendVote
	// Nonce: an answer counts only in the round that asked for it.
	Nonce
	// HonestAnswers: a member says so if it is in doubt itself.
	HonestAnswers
	// Fence: a member enters the fence's term before it answers.
	Fence
	// SyncBeforeAnswer: and it syncs.
	SyncBeforeAnswer
	// SyncBeforeStanding: a candidate syncs its term before it asks for votes.
	SyncBeforeStanding
	// PreVoteRaises: a candidate's term is at most one above that of a majority.
	PreVoteRaises
	// LeaderSyncsFirst: nobody hears of a commit before the leader's own sync.
	LeaderSyncsFirst
	// CaretakerLifts: a node deals with no caretaker while it has a suspension.
	CaretakerLifts
	// CommitHasTerm: a commit index is taken only by a log that has the entry.
	CommitHasTerm
	// PriorConfig: the quorums of the configuration before the newest must be covered.
	PriorConfig
	// PendingConfig: so must those of any that is not known to be committed.
	PendingConfig
	// DoubtOnCreation: a replica that may have been here before starts in doubt.
	DoubtOnCreation
	// ErasedIsSilent: an erased member's answer covers no quorum.
	ErasedIsSilent
	// Search: if a quorum is covered without a sound answer, every holder must answer.
	Search
	// EraseOnProof: a replica is erased only once its removal is committed.
	EraseOnProof
	// CommitWithEntries: the commit index is written along with entries.
	CommitWithEntries
	// BothReserves: one reserve never counts without the other.
	BothReserves
	// CaretakerUncounted: a caretaker is no part of its majority.
	CaretakerUncounted
	// WaiverBeginsEra: the members enter a new era after a waiver.
	WaiverBeginsEra
	// StopDiverged: a replica stops if it has applied what a new era's leader lacks.
	StopDiverged
	// KeepTail: if it merely holds that, it is set aside before its log is cut.
	KeepTail
	// AckCommitted: a filling replica acknowledges only what is committed already.
	AckCommitted
	// WholeToStand: it does not stand.
	WholeToStand
	// FillingStays: it is still filling after a restart.
	FillingStays
	// CommitBeforeTrust: it stores the commit index with which it has reached its floor.
	CommitBeforeTrust
	// WitnessFirst: even a sound disk asks the witness that it names, before it takes part.
	WitnessFirst
	// WitnessRemembers: the witness attests a stop only to the first run that asks.
	WitnessRemembers
	// WitnessStaysUp: and only if it has not restarted since.
	WitnessStaysUp
	// WitnessResigns: a sound disk goes on without asking its witness only once that has given up attesting the stop.
	WitnessResigns
	// LiftsLast: the record that a suspension was lifted does not go back in time with the disk.
	LiftsLast
	// FirstTermOnce: only the run that the first configuration names may lead in the first term.
	FirstTermOnce

	// The remaining rules prevent dead ends.

	// ResetProgress: a leader stands again when a follower lacks what it acknowledged.
	ResetProgress
	// AskAgain: a leaderless replica below its floor asks for a new one.
	AskAgain
	// Caretaker: a learner that holds a voter's floor leads for a moment.
	Caretaker
	// LearnCommit: leaderless replicas tell each other what is committed.
	LearnCommit
	// CountByCommit: a filling replica votes, and answers those that rejoin, by its commit index.
	CountByCommit
	// StandAgain: a leader does so if it waits for one that knows of a later commit.
	StandAgain

	// AllRules is every one of them.
	AllRules Rule = 1<<iota - 1
)
