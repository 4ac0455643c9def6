package transfer

import (
	"math"
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/raft/cold"
	"github.com/drover-mq/drover/internal/raft/member"
)

// repair pulls the blocks that a running replica lacks, for as long as it does.
// Each block may come from another member, so one sound copy of each is enough.
type repair struct {
	space   *cold.Space
	sources sources
	version uint64 // of the configuration that sources has
	// failed says that a write has failed since the last tick.
	failed bool
}

func (t *Service) repairOf(g ident.Group) *repair {
	for _, r := range t.repairs {
		if r.space.Name().Group == g {
			return r
		}
	}
	return nil
}

func (t *Service) repair(space *cold.Space) {
	i := slices.IndexFunc(t.repairs, func(r *repair) bool { return r.space == space })
	if i < 0 {
		i = len(t.repairs)
		t.repairs = append(t.repairs, &repair{space: space, sources: sources{service: t, local: space.Name()}})
		t.tickSoon()
	}
	t.intake.enqueue(t.repairs[i])
	t.loop.Defer(t.intake.pullMore)
}

func (t *Service) tickRepairs() {
	for _, r := range slices.Clone(t.repairs) {
		r.failed = false
		r.sources.forgetLacks()
		if len(r.space.Lacking()) == 0 {
			t.repairs = slices.DeleteFunc(t.repairs, func(o *repair) bool { return o == r })
			t.intake.remove(r)
		}
	}
}

// size puts a repair ahead of any move: consumers may be waiting for it.
func (r *repair) size() int64 { return math.MaxInt64 }

// pulling follows the replica's members, so that no answer counts which comes from
// one that a recovery has given up.
func (r *repair) pulling() *sources {
	var config member.Config
	if g := r.sources.service.options.Replica(r.space.Name().Group); g != nil && g.Cold() == r.space {
		config, r.sources.era = g.Config(), g.Era()
	}
	if config.Version != r.version || len(config.Members) == 0 || len(r.sources.members) == 0 {
		r.version = config.Version
		r.sources.setMembers(config)
	}
	return &r.sources
}

func (r *repair) next() *pull {
	if r.failed {
		return nil
	}
	return r.pulling().nextBlocks(r.space.Lacking())
}

func (r *repair) store(address uint64, data []byte, done func()) {
	r.space.Repair(address, data, func(err error) {
		r.failed = r.failed || err != nil
		done()
	})
}
