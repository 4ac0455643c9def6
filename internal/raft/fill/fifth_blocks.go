package fill

import (
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/raft/cold"
)

// Under cluster version 5, blocks travel without their checksums, among the other large messages.

func (s *Service) mayAskForSealed() bool { return s.opts.Version() >= version.Sixth }

// unsealIfAsked leaves the buffer to the collector.
func (a *answer) unsealIfAsked(q request) {
	if a.isSealed = q.wantsSealed; !a.isSealed {
		a.blocks = cold.Unseal(a.blocks)
	}
}

// sealIfNeeded returns the answer's blocks as they lie on disk.
func (a *answer) sealIfNeeded(space *cold.Space) []byte {
	if a.isSealed {
		return a.blocks
	}
	return space.Seal(a.extent().From, a.blocks)
}
