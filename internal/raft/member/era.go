package member

import "github.com/drover-mq/drover/internal/base/ident"

// A recovery from a minority forks a group's history: the copies that were given
// up may have gone further, by an unknown amount, and may come back. So the new
// branch starts an era, in which every counter (term, version, replica ID) is
// above anything that the old branch can reach. The ordinary rules, that the
// higher term wins and that a newer Config proves a removal, then settle it.

const (
	// eraSpan is more elections or changes than a group will ever see.
	eraSpan = 100_000_000
	// eraSpread is how many eras NextEra draws from.
	eraSpread = 1 << 20
	// recoveryLead is how many eras RecoveryEra skips: those of 16 calls of NextEra,
	// at their worst. A uint64 has room for 10,000 recoveries of one group.
	recoveryLead = 16 * eraSpread
)

// FirstEraReplicaMax is the highest replica ID of a group that has had no recovery.
const FirstEraReplicaMax ident.Replica = eraSpan - 1

// Era returns the era of a term or version. It is zero until a recovery.
func Era(counter uint64) uint64 { return counter / eraSpan }

// EraStart returns the first counter of the era that counter is in.
func EraStart(counter uint64) uint64 { return Era(counter) * eraSpan }

// NextEra returns the first counter of an era after that of counter. Two branches
// that know nothing of each other draw the same era about once in a million times.
// Which of them is the higher is chance.
func NextEra(counter, random uint64) uint64 {
	return (Era(counter) + 1 + random%eraSpread) * eraSpan
}

// RecoveryEra is NextEra for a recovery from a minority, which must also overrule
// the eras that the missing copies began with NextEra and that nobody has heard of.
// To overrule an earlier recovery, counter must be at least that one's start.
func RecoveryEra(counter, random uint64) uint64 {
	return NextEra(counter+recoveryLead*eraSpan, random)
}

// stageSpan divides an era's terms into stages. The metadata's group begins one when it goes on
// without proof that it has lost nothing. So does one election in that many, which does no harm.
const stageSpan = 1000

// Stage returns the stage of a term.
func Stage(term uint64) uint64 { return term / stageSpan }

// EraOfStage returns the era that a stage is in.
func EraOfStage(stage uint64) uint64 { return Era(stage * stageSpan) }

// NextStage returns the first term of the stage after that of term.
func NextStage(term uint64) uint64 { return (Stage(term) + 1) * stageSpan }

// Alone returns the first Config of an era, which proves all but m removed.
func Alone(m Member, eraStart, generation uint64) Config {
	m.Voter, m.Reserve, m.Incoming = true, false, false
	return Config{Version: eraStart, Generation: generation, NextReplica: ident.Replica(eraStart + 1), Members: []Member{m}}
}
