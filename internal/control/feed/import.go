package feed

import (
	"cmp"
	"slices"

	"github.com/drover-mq/drover/internal/control/meta"
)

// importPartsAtOnce keeps the leader at work while a part waits for its commit, and leaves other commands little to wait for.
const importPartsAtOnce = 3

// importCall sends the parts of an import in order. It stops at the first that fails.
type importCall struct {
	c      *Client
	parts  []meta.Import
	wanted func() error
	done   func(meta.Result, error) // nil once it has been called

	sent  []*importPart // in order, until their outcomes have been taken
	total meta.Result
	// incomplete is from a part that was applied, so that the rest follows.
	failure, incomplete error
}

type importPart struct {
	meta.Import
	isAnswered bool
	result     meta.Result
	err        error
}

func (k *importCall) advance() {
	for ; len(k.sent) > 0 && k.sent[0].isAnswered; k.sent = k.sent[1:] {
		p := k.sent[0]
		if meta.KindOf(p.err) == meta.Incomplete {
			k.incomplete = p.err
		} else {
			k.failure = cmp.Or(k.failure, p.err)
		}
		k.total.Changed, k.total.Skipped = k.total.Changed || p.result.Changed, append(k.total.Skipped, p.result.Skipped...)
	}
	for k.maySend() {
		k.sendNext()
	}
	if done := k.done; done != nil && len(k.sent) == 0 {
		k.done = nil
		done(k.total, cmp.Or(k.failure, k.incomplete))
	}
}

func (k *importCall) maySend() bool {
	if len(k.parts) == 0 || k.failure != nil {
		return false
	}
	return len(k.sent) == 0 || len(k.sent) < importPartsAtOnce && k.sent[len(k.sent)-1].MayOverlap(k.parts[0])
}

func (k *importCall) sendNext() {
	p := &importPart{Import: k.parts[0]}
	encoded, err := meta.EncodeCommand(p.Import)
	if err != nil {
		k.failure = meta.Errorf(meta.Invalid, "%v", err)
		return
	}
	if smaller := p.Refine(len(encoded)); len(smaller) > 1 {
		k.parts = slices.Concat(smaller, k.parts[1:])
		return
	}
	k.parts, k.sent = k.parts[1:], append(k.sent, p)
	k.c.doEncoded(p.Import, encoded, k.wanted, func(r meta.Result, err error) {
		p.isAnswered, p.result, p.err = true, r, err
		k.advance()
	})
}
