package cold

import (
	"encoding/binary"
	"slices"

	"github.com/drover-mq/drover/internal/base/wire"
)

// Blocks are sealed if each is followed by its checksum, as on disk. That does not depend on the replica, so blocks
// travel between copies in that form: they are checked at both ends, and neither end has to copy them.

// SealedAddresses is how many addresses some sealed blocks cover. It reports false unless they are whole.
func SealedAddresses(sealed []byte) (addresses uint64, areWhole bool) {
	return uint64(len(sealed)/diskBlockBytes) * BlockBytes, len(sealed)%diskBlockBytes == 0
}

// Seal returns whole blocks of data, which belong at an address, with their checksums. The result is from wire.Borrow.
func (s *Space) Seal(address uint64, data []byte) []byte {
	return appendSealed(wire.Borrow(int(diskBytes(uint64(len(data)))))[:0], s.name, address, data)
}

func appendSealed(sealed []byte, n Name, address uint64, data []byte) []byte {
	for block := range slices.Chunk(data, BlockBytes) {
		sealed = binary.LittleEndian.AppendUint32(append(sealed, block...), checksum(n, address, block))
		address += BlockBytes
	}
	return sealed
}

// Unseal moves the data of some sealed blocks down over their checksums, and returns it.
func Unseal(sealed []byte) []byte {
	data := sealed[:0]
	for block := range slices.Chunk(sealed, diskBlockBytes) {
		data = append(data, block[:BlockBytes]...)
	}
	return data
}

// unsound returns those of some sealed blocks whose checksums are wrong for their place.
func unsound(n Name, address uint64, sealed []byte) Set {
	var wrong []Extent
	for block := range slices.Chunk(sealed, diskBlockBytes) {
		if binary.LittleEndian.Uint32(block[BlockBytes:]) != checksum(n, address, block[:BlockBytes]) {
			wrong = append(wrong, Extent{address, address + BlockBytes})
		}
		address += BlockBytes
	}
	return SetOf(wrong...)
}

// ReadSealed is Read for whole blocks, and passes them to done sealed, in a buffer from wire.Borrow.
func (s *Space) ReadSealed(blocks Extent, done func(sealed []byte, err error)) {
	if s.unwrittenAt(blocks.From) != nil {
		s.Read(blocks, func(data []byte, err error) { done(s.Seal(blocks.From, data), err) })
		return
	}
	s.readSealedFrom(anywhere, blocks, done)
}

func (s *Space) readSealedFrom(o origin, blocks Extent, done func(sealed []byte, err error)) {
	s.readWith(blocks, func(e Extent) reading { return s.store.files.readSealed(s.name, e, o) }, done)
}

// FillSealed is Fill for sealed blocks. It writes none of them unless all are sound. It is done with them when it calls done.
func (s *Space) FillSealed(address uint64, sealed []byte, done func(filled bool)) {
	s.received = append(s.received, &received{chunk: chunk{address, sealed, true}, done: done})
	s.work()
}
