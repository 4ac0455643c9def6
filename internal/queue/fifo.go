package queue

import "slices"

const (
	chunkMessages = 1024
	// reusedMessagesMax is the capacity up to which an emptied chunk is used again.
	reusedMessagesMax = 4
)

// fifo is a sequence of messages in chunks, so that it grows without copying and
// frees memory as it shrinks. A message must not be changed while it is in one: see freeze.
type fifo struct {
	chunks    []chunk
	head, len int
}

type chunk struct {
	messages []Message
	// eldest is one more than the position of the message that was published first, or zero if that is unknown.
	eldest int
}

// at needs every chunk but the last to be full. Only remove, prepend and trim break that, and no outflow uses those.
func (f *fifo) at(i int) *Message {
	i += f.head
	return &f.chunks[i/chunkMessages].messages[i%chunkMessages]
}

// first, last and pop need a message to be there.
func (f *fifo) first() *Message { return &f.chunks[0].messages[f.head] }

func (f *fifo) last() *Message {
	messages := f.chunks[len(f.chunks)-1].messages
	return &messages[len(messages)-1]
}

func (f *fifo) all(yield func(Message) bool) {
	from := f.head
	for _, c := range f.chunks {
		for i := from; i < len(c.messages); i++ {
			if !yield(c.messages[i]) {
				return
			}
		}
		from = 0
	}
}

func (f *fifo) push(m Message) {
	switch n := len(f.chunks); {
	case n == 0:
		f.chunks = append(f.chunks, chunk{}) // Most queues never need a whole chunk.
	case len(f.chunks[n-1].messages) == chunkMessages:
		f.chunks = append(f.chunks, chunk{messages: make([]Message, 0, chunkMessages)})
	}
	last := &f.chunks[len(f.chunks)-1]
	last.messages, last.eldest = append(last.messages, m), 0
	f.len++
}

func (f *fifo) pop() Message {
	m, c := *f.first(), &f.chunks[0]
	f.head++
	f.len--
	switch {
	case f.len == 0 && cap(c.messages) <= reusedMessagesMax:
		// A queue whose consumers keep up reuses this for every message.
		c.messages, f.head = c.messages[:0], 0
	case f.len == 0:
		*f = fifo{}
	case f.head == len(c.messages):
		*c = chunk{}
		f.chunks, f.head = f.chunks[1:], 0
	}
	return m
}

// A slot is where a message is in a fifo.
type slot struct{ chunk, position int }

// eldest returns the message that was published first, or nil. Among equals it is the foremost, however the chunks are cut.
func (f *fifo) eldest() (m *Message, at slot) {
	from := f.head
	for i := 0; i < len(f.chunks) && f.len > 0; i, from = i+1, 0 {
		c := &f.chunks[i]
		position := c.eldestFrom(from)
		if other := &c.messages[position]; m == nil || other.ordinal() < m.ordinal() {
			m, at = other, slot{i, position}
		}
	}
	return m, at
}

func (c *chunk) eldestFrom(from int) int {
	if c.eldest <= from {
		least := uint64(ordinalMax + 1)
		for i := from; i < len(c.messages); i++ {
			if o := c.messages[i].ordinal(); o < least {
				least, c.eldest = o, i+1
			}
		}
	}
	return c.eldest - 1
}

// remove takes out any message. It copies the rest of the chunk, which a frozen fifo may share.
func (f *fifo) remove(at slot) Message {
	if at == (slot{0, f.head}) {
		return f.pop()
	}
	messages := f.chunks[at.chunk].messages
	f.len--
	if len(messages) == 1 {
		f.chunks = slices.Delete(f.chunks, at.chunk, at.chunk+1)
	} else {
		f.chunks[at.chunk] = chunk{messages: slices.Concat(messages[:at.position], messages[at.position+1:])}
	}
	return messages[at.position]
}

// prepend puts the messages of a fifo that was only pushed to ahead of those of f, which has some.
func (f *fifo) prepend(front fifo) {
	f.trim()
	*f = fifo{append(front.chunks, f.chunks...), 0, front.len + f.len}
}

// trim frees the room of the messages that were popped.
func (f *fifo) trim() {
	if f.head > 0 {
		f.chunks[0], f.head = chunk{messages: slices.Clone(f.chunks[0].messages[f.head:])}, 0
	}
}

// shrink frees the room that a few messages keep of the chunks that they once shared with many.
func (f *fifo) shrink() {
	if f.len == 0 || f.len > chunkMessages/2 || len(f.chunks) == 1 && cap(f.chunks[0].messages) <= 2*f.len {
		return
	}
	messages := slices.AppendSeq(make([]Message, 0, f.len), f.all)
	*f = fifo{chunks: []chunk{{messages: messages}}, len: f.len}
}

// freeze returns a fifo that later changes leave alone, and that may be changed itself. It can share the
// chunks, since only one that is reused has a place written twice.
func (f *fifo) freeze() fifo {
	if f.len == 0 {
		return fifo{}
	}
	chunks := slices.Clone(f.chunks)
	for i := range chunks {
		c := &chunks[i]
		c.messages = slices.Clip(c.messages)
		if len(c.messages) <= reusedMessagesMax {
			c.messages = slices.Clone(c.messages)
		}
	}
	return fifo{chunks, f.head, f.len}
}
