package queue

import "github.com/drover-mq/drover/internal/base/wire"

// digests are all that a queue needs to know of a message's headers. From version.Sixth on the leader
// puts them in the entry, so that copies agree even if their releases read a header differently.
// A gateway could not, since it may not know the settings under which its command will apply.
type digests struct {
	id    digest // for de-duplication, if hasID
	hasID bool
	// forgetsID has the ID looked up, and not remembered. It needs seventhFormat.
	forgetsID bool
	key       tag
	// expiration is the message's own, if its command has OutlivesTTL.
	expiration Limit
}

// Encoded digests begin with these.
const (
	idFollows = 1 << iota
	keyFollows
	expirationFollows
	idIsForgotten
)

// Thrift is a set of Options. A queue does not remember the IDs of messages that have any of them. Nobody has asked for
// the IDs of wills, so a leader that is short of memory for IDs saves on those.
type Thrift = Options

// AddsAnID reports whether a queue with these settings may have to remember the ID of a command's message.
func (s *Settings) AddsAnID(c *Command, t Thrift) bool {
	return c.Options&(t|PrecedesWill) == 0 && s.digestsOf(c, true).hasID
}

// KeyDigestBytes is what the digests of a message take, if it has only a key.
const KeyDigestBytes = 9

// digestsOf reads the headers of a command's message.
func (s *Settings) digestsOf(c *Command, isFourth bool) (d digests) {
	switch {
	case !s.Dedup.IsSet():
	case c.Options&PrecedesWill != 0:
		d.id, d.hasID = s.Dedup.willOf(c.Data)
	default:
		d.id, d.hasID = s.Dedup.idOf(c.Data, isFourth)
	}
	d.key = s.Work.Rules().keyOf(c.Data, isFourth)
	if c.Options&OutlivesTTL != 0 && isFourth {
		d.expiration = expirationOf(c.Data)
	}
	return d
}

// readsHeaders reports whether messages can have digests without OutlivesTTL.
func (s *Settings) readsHeaders() bool { return s.Dedup.IsSet() || s.Work.Rules().OrdersByKey() }

// AddDigests sets the Digests of those ops that need any, under the settings that will apply to them.
// It appends them to b, and returns that. It needs version.Sixth.
func AddDigests(b []byte, ops []Op, s *Settings, revision uint64, t Thrift) []byte {
	readsHeaders := s.readsHeaders()
	for i := range ops {
		op := &ops[i]
		op.Digests = nil
		// OutlivesTTL comes only with IsBrought, so most batches need not be read.
		if op.Kind != Batch || !readsHeaders && op.Format < IsBrought.format() {
			continue
		}
		start, isNeeded := len(b), false
		b = wire.Uint(b, revision)
		var c Command
		for r := wire.NewReader(op.Commands); r.Len() > 0; {
			c.Read(r)
			if r.Err() == nil && c.Verb.hasPayload() {
				d := s.digestsOf(&c, true)
				d.forgetsID = c.Options&t != 0
				b, isNeeded = d.append(b), isNeeded || readsHeaders || c.Options&OutlivesTTL != 0
			}
		}
		if isNeeded {
			op.Digests = b[start:]
		}
	}
	return b
}

func (d digests) append(b []byte) []byte {
	at := len(b)
	b = append(b, 0)
	if d.hasID {
		b = append(b, d.id[:]...)
		b[at] |= idFollows
	}
	if d.forgetsID {
		b[at] |= idIsForgotten
	}
	if d.key != 0 {
		b = wire.Fixed(b, d.key)
		b[at] |= keyFollows
	}
	if d.expiration.Set {
		b = wire.Int(b, d.expiration.N)
		b[at] |= expirationFollows
	}
	return b
}

func readDigests(r *wire.Reader) (d digests) {
	has := r.Byte()
	d.forgetsID = has&idIsForgotten != 0
	if has&idFollows != 0 {
		d.hasID = true
		copy(d.id[:], r.Take(len(d.id)))
	}
	if has&keyFollows != 0 {
		d.key = tag(r.Fixed()).key()
	}
	if has&expirationFollows != 0 {
		d.expiration = LimitOf(r.Int())
	}
	return d
}

// An origin is what an entry says of a command's Data: where that lies, and its digests if it is a message.
type origin struct {
	index  uint64
	offset int
	digests
}

// A batchReader reads the commands of a Batch, each with its origin.
type batchReader struct {
	commands, digests        wire.Reader
	origin                   origin
	end                      int
	hasDigests, readsHeaders bool
}

// readBatch begins to read an op that ends at the given offset of an entry. Digests are for other settings only if a Gap has taken a Configure.
func readBatch(e *env, op *Op, index uint64, end int) batchReader {
	b := batchReader{commands: *wire.NewReader(op.Commands), digests: *wire.NewReader(op.Digests), origin: origin{index: index}, end: end}
	if len(op.Digests) > 0 {
		revision := b.digests.Uint()
		b.hasDigests = revision == e.revision
	}
	b.readsHeaders = e.settings.readsHeaders()
	return b
}

// read reads the next command, and sets the origin.
func (b *batchReader) read(e *env, c *Command) {
	c.Read(&b.commands)
	b.origin.offset = b.end - b.commands.Len() - len(c.Data)
	switch {
	case !c.Verb.hasPayload() || b.commands.Err() != nil:
	case b.hasDigests:
		b.origin.digests = readDigests(&b.digests)
		if b.digests.Err() != nil {
			b.commands.Fail()
		}
	case b.readsHeaders || c.Options&OutlivesTTL != 0:
		b.origin.digests = e.settings.digestsOf(c, e.isFourth)
	default:
		b.origin.digests = digests{}
	}
}
