package queue

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/raft/cold"
)

// A page starts a block. Its head says all about its messages, whose payloads follow:
//
//	page  "page" address count payload-bytes size-of-details details... checksum:4  payload...
//
// The first two fields let pages be found in files for which no state is left. The checksum
// is for salvage alone: the head shares a block with the first payloads, and may outlive them.
const pageMagic = "page"

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func appendPageHead(address uint64, page totals, details []byte) []byte {
	b := wire.Uint(append(make([]byte, 0, 32+len(details)), pageMagic...), address)
	return append(wire.Bytes(wire.Int(wire.Count(b, page.count), page.bytes), details), make([]byte, crc32.Size)...)
}

// SumHead fills in the checksum of a head that Spilled was given. It covers the group, since a
// write that landed in the wrong file may have left another queue's head at the same address.
func SumHead(g ident.Group, head []byte) {
	binary.LittleEndian.PutUint32(head[len(head)-crc32.Size:], headChecksum(g, head))
}

func headChecksum(g ident.Group, head []byte) uint32 {
	return crc32.Update(uint32(g), castagnoli, head[:len(head)-crc32.Size])
}

// IntactHead returns the head of a group's page at an address, if there is one and it passes its
// checksum. read gives all of some whole blocks, which may be damaged.
func IntactHead(g ident.Group, address uint64, read func(blocks cold.Extent) []byte) []byte {
	head := read(cold.Extent{From: address, To: address + cold.BlockBytes})
	p, ok := PeekPage(head)
	if !ok || p.From != address {
		return nil
	}
	if len(head) < p.HeadBytes {
		head = read(cold.Extent{From: address, To: address + uint64(p.HeadBytes)}.Blocks())
	}
	head = head[:p.HeadBytes]
	if binary.LittleEndian.Uint32(head[len(head)-crc32.Size:]) != headChecksum(g, head) {
		return nil
	}
	return head
}

// Page is what the start of a page's head says.
type Page struct {
	cold.Extent // its blocks
	Messages    int
	HeadBytes   int

	detailsBytes int
}

// PeekPage reads the start of a page. A block of it is enough.
func PeekPage(data []byte) (p Page, ok bool) {
	r := wire.NewReader(data)
	magic, address, count, payloadBytes, detailsBytes := r.Take(len(pageMagic)), r.Uint(), r.Uint(), uint64(r.Int()), r.Uint()
	if r.Err() != nil || !bytes.Equal(magic, []byte(pageMagic)) || count == 0 || count > pageMessages ||
		detailsBytes > count*detailsBytesMax || max(address, payloadBytes) > cold.AddressMax/2 {
		return Page{}, false
	}
	p = Page{Messages: int(count), HeadBytes: len(data) - r.Len() + int(detailsBytes) + crc32.Size, detailsBytes: int(detailsBytes)}
	p.Extent = cold.Extent{From: address, To: address + uint64(p.HeadBytes) + payloadBytes}.Blocks()
	return p, p.From == address
}

// ReadPage decodes the whole head of a page. It returns no messages if it is malformed.
func ReadPage(head []byte) (Page, []Message) {
	p, ok := PeekPage(head)
	if !ok || len(head) < p.HeadBytes {
		return p, nil
	}
	end := p.HeadBytes - crc32.Size
	r := messageReader{Reader: wire.NewReader(head[end-p.detailsBytes : end])}
	messages := slices.Grow([]Message(nil), p.Messages)
	address := p.From + uint64(p.HeadBytes)
	for range p.Messages {
		m := r.details()
		m.source, address = address, address+uint64(m.Length)
		messages = append(messages, m)
	}
	if r.Err() != nil || address > p.To {
		return p, nil
	}
	return p, messages
}
