package rejoin

import (
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/trust"
)

// MayBeWitness reports whether the replica on self may name n as its [trust.Witness]. The two must be a quorum
// with no member to spare, since only then does every copy of the disk that is in doubt wait for n's answer.
func MayBeWitness(own Answer, self, n ident.Node) bool {
	c := own.Config
	return own.Trust == trust.Sound && own.Pending.Version == 0 && c.Voters() == 3 && !c.HasReserves() &&
		n != self && hasVoterOn(c, self) && hasVoterOn(c, n)
}

// Askers are the last two runs of one node that have asked a possible witness, in its present run.
type Askers struct {
	Latest, Earlier ident.Boot
	// AttestsFrom is the first run whose stop the witness may still attest.
	AttestsFrom ident.Boot
}

// Resign gives up attesting the stop of a run. A sound disk that hears of that need not ask the witness any more.
func (a *Askers) Resign(run ident.Boot) { a.AttestsFrom = max(a.AttestsFrom, run+1) }

// Note takes a run that asks.
func (a *Askers) Note(run ident.Boot) {
	if run != a.Latest {
		a.Latest, a.Earlier = run, max(a.Latest, a.Earlier)
	}
}

// Attests reports whether no run has asked between the one that named w and the latest. boot is the witness's own run.
func (a Askers) Attests(w trust.Witness, boot ident.Boot) bool {
	return w.Boot == boot && a.Earlier <= w.NamedBy && a.AttestsFrom <= w.NamedBy
}

// isWitnessed reports whether the replica has asked its witness, and is known to have forgotten nothing.
// After a change of members, a run may have rejoined without asking the witness, so its word no longer counts.
func (q *inquiry) isWitnessed(v View) bool {
	return slices.ContainsFunc(q.answers, func(h heard) bool {
		attests := h.Attests && h.Trust == trust.Sound && v.Own.Trust != trust.Old && h.newestVersion() <= v.Own.newestVersion()
		return h.from.Node == v.Witness && (attests || v.Own.Trust == trust.Sound)
	})
}

func (a Answer) newestVersion() uint64 { return max(a.Config.Version, a.Pending.Version) }
