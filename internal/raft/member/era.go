package member

import (
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
)

// A recovery from a minority forks a group's history: the copies that were given
// up may have gone further, by an unknown amount, and may come back. So the new
// branch starts an era, in which every counter (term, version, replica ID) is
// above anything that the old branch can reach. The ordinary rules, that the
// higher term wins and that a newer Config proves a removal, then settle it.

// eraSpan is more elections or changes than a group will ever see. It is
// decimal so that a recovered group's term shows the Unix time of its recovery.
const eraSpan = 100_000_000

// Era returns the era of a term or version. It is zero until a recovery.
func Era(counter uint64) uint64 { return counter / eraSpan }

// EraStart returns the first counter of the era that counter is in.
func EraStart(counter uint64) uint64 { return Era(counter) * eraSpan }

// NextEra returns the first counter of an era after that of counter. The clock
// orders two recoveries that know nothing of each other.
func NextEra(counter uint64, now time.Time) uint64 {
	return max(Era(counter)+1, uint64(max(now.Unix(), 0))) * eraSpan
}

// Alone returns the first Config of an era, which proves all but m removed.
func Alone(m Member, eraStart, generation uint64) Config {
	m.Voter, m.Reserve = true, false
	return Config{Version: eraStart, Generation: generation, NextReplica: ident.Replica(eraStart + 1), Members: []Member{m}}
}
