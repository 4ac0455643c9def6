package trust

import (
	"fmt"
	"maps"
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
)

const recordKey = "trust"

// The addendum has the doubts that have been added since the record was last written, as when seats wake or copies arrive. So each of
// those need not write all the others again. It needs version.Sixth.
const (
	addendumKey      = "trust/added"
	addendumBytesMax = 2 << 10
)

func appendAddendum(b []byte, groups []ident.Group, doubt Doubt) []byte {
	return wire.List(wire.List(wire.Uint(b, doubt.Level), doubt.Excused), groups)
}

func readAddendum(b []byte, add func(ident.Group, Doubt)) error {
	in := wire.NewReader(b)
	for in.Len() > 0 && in.Err() == nil {
		doubt := Doubt{Level(in.Uint()), wire.ReadList[ident.Node](in)}
		for _, g := range wire.ReadList[ident.Group](in) {
			add(g, doubt)
		}
	}
	if in.Err() != nil {
		return fmt.Errorf("the record of which copies are in doubt: %w", in.Err())
	}
	return nil
}

// witnessTag is no group's ID. It ends the list of doubts, if a witness follows.
const witnessTag ident.Group = 0

// record is the stored part of a Disk.
type record struct {
	boot    ident.Boot
	stopped bool // that run has ended in order
	// outrunBy is not zero if that run was shown a later state of its own disk. The next
	// takes a higher number, so that peers do not take it for an earlier one.
	outrunBy ident.Boot
	// since is ident.Mark.Since, and before is where the disk stood when that run began.
	since  ident.Boot
	before ident.Mark
	// ends is where the disk stood at each of its latest starts without evidence, oldest first.
	ends []ident.Mark

	judged verdict
	// unjudged is what the starts since that verdict have shown against the queues' replicas.
	unjudged Level
	gap      gap

	doubts   map[ident.Group]Doubt
	diverged map[ident.Group]bool
	witness  Witness
}

// verdict is the last call of Judge.
type verdict struct {
	// on is the run that was registered then, and by the run that made the call.
	on, by ident.Boot
	// end is the position at which that run ended, as far as this disk knows.
	end uint64
}

// gap is the last verdict that was not Sound.
type gap struct {
	run   ident.Boot
	level Level
}

// encode gives equal bytes for equal records.
func (r *record) encode() []byte {
	b := wire.Uint(wire.Bool(wire.Uint(nil, r.boot), r.stopped), r.outrunBy)
	b = wire.Uint(wire.Uint(wire.Uint(b, r.since), r.before.Since), r.before.Position)
	b = wire.Uint(wire.Uint(wire.Uint(b, r.judged.on), r.judged.by), r.judged.end)
	b = wire.Uint(wire.Uint(wire.Uint(b, r.unjudged), r.gap.run), r.gap.level)
	b = wire.Count(b, len(r.ends))
	for _, end := range r.ends {
		b = wire.Uint(wire.Uint(b, end.Since), end.Position)
	}
	// After a power cut thousands of replicas have the same doubt, so it is written once.
	var previous Doubt
	for _, g := range slices.Sorted(maps.Keys(r.doubts)) {
		doubt := r.doubts[g]
		same := doubt.Level == previous.Level && slices.Equal(doubt.Excused, previous.Excused)
		b = wire.Bool(wire.Bool(wire.Uint(b, g), r.diverged[g]), same)
		if same {
			continue
		}
		b = wire.List(wire.Uint(b, doubt.Level), doubt.Excused)
		previous = doubt
	}
	if r.witness.Node != 0 {
		b = r.witness.Append(wire.Uint(b, witnessTag))
	}
	return b
}

// decodeRecord reverses encode. No bytes give the record of a new disk.
func decodeRecord(b []byte) (record, error) {
	r := record{doubts: map[ident.Group]Doubt{}, diverged: map[ident.Group]bool{}}
	if len(b) == 0 {
		return r, nil
	}
	in := wire.NewReader(b)
	boot := func() ident.Boot { return ident.Boot(in.Uint()) }
	r.boot, r.stopped, r.outrunBy = boot(), in.Bool(), boot()
	r.since, r.before = boot(), ident.Mark{Since: boot(), Position: in.Uint()}
	r.judged = verdict{boot(), boot(), in.Uint()}
	r.unjudged, r.gap = Level(in.Uint()), gap{boot(), Level(in.Uint())}
	for range in.Count() {
		r.ends = append(r.ends, ident.Mark{Since: boot(), Position: in.Uint()})
	}
	var doubt Doubt
	for in.Len() > 0 {
		g := ident.Group(in.Uint())
		if g == witnessTag {
			r.witness = ReadWitness(in)
			break
		}
		if diverged := in.Bool(); diverged {
			r.diverged[g] = true
		}
		if same := in.Bool(); !same {
			doubt = Doubt{Level(in.Uint()), wire.ReadList[ident.Node](in)}
		}
		r.doubts[g] = doubt
	}
	if in.Err() != nil {
		return r, fmt.Errorf("the record of which copies are in doubt: %w", in.Err())
	}
	return r, nil
}
