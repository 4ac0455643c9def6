package cold

import "math/bits"

// dueSpillsMax bounds how many spills of one space are counted.
const dueSpillsMax = 64

// due is the size of a space's next spills. The first takes less than 1<<class bytes.
type due struct {
	bytes int64
	class uint8
}

// dueClasses is more than any class, since no spill exceeds spillBytesMax by much.
const dueClasses = 35

// DueBytes is the size of the next spills. It leaves out the spaces that cannot go on now, so it falls by itself.
func (st *Store) DueBytes() (bytes int64) {
	for class, classBytes := range st.dueBytes {
		if classBytes > 0 && st.options.HasRoom(1<<class) {
			bytes += classBytes
		}
	}
	return bytes
}

func (s *Space) countDue() {
	var now due
	for _, p := range s.pending[:min(len(s.pending), dueSpillsMax)] {
		if p.stuck || s.isFailing {
			break
		}
		size := diskBytes(p.blocks.Len())
		if now.bytes == 0 {
			now.class = uint8(min(bits.Len64(uint64(size)), dueClasses-1))
		}
		now.bytes += size
	}
	s.store.dueBytes[s.due.class] -= s.due.bytes
	s.store.dueBytes[now.class] += now.bytes
	s.due = now
}
