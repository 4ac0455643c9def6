package load

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
)

// Marker starts every body, so that a search of a disk can find any of them.
const Marker = "drover-lab-body!"

// A body is the marker, then the run, target and message numbers, then random
// bytes. Those and the length follow from the numbers, so a consumer can check
// every byte without the publisher having kept any.
const (
	headerBytes = 16 + 4 + 4 + 4
	// noiseBytes is far beyond the window of any streaming compressor.
	noiseBytes = 32 << 20
)

type bodies struct {
	spec  Spec
	run   uint32
	noise []byte
}

func newBodies(spec Spec) *bodies {
	noise := make([]byte, noiseBytes+max(spec.Size, spec.LargeSize, spec.backlogSize()))
	rand.Read(noise)
	return &bodies{spec: spec, run: binary.BigEndian.Uint32(noise), noise: noise}
}

func (b *bodies) filler(t *target, id uint32) []byte {
	h := (uint64(t.index)<<32 | uint64(id)) + b.spec.Seed*0x9e3779b97f4a7c15
	h = (h ^ h>>30) * 0xbf58476d1ce4e5b9
	h = (h ^ h>>27) * 0x94d049bb133111eb
	h ^= h >> 31
	size := b.spec.Size
	// Backlogs keep to one size, so that they come to the bytes asked for.
	if t.backlog > 0 {
		size = b.spec.backlogSize()
	} else if b.spec.LargeOneIn > 0 && (h>>32)%uint64(b.spec.LargeOneIn) == 0 {
		size = b.spec.LargeSize
	}
	return b.noise[h%noiseBytes:][:size-headerBytes]
}

func (b *bodies) append(dst []byte, t *target, id uint32) []byte {
	return append(b.appendHeader(dst, t, id), b.filler(t, id)...)
}

func (b *bodies) appendHeader(dst []byte, t *target, id uint32) []byte {
	dst = append(dst, Marker...)
	dst = binary.BigEndian.AppendUint32(dst, b.run)
	dst = binary.BigEndian.AppendUint32(dst, uint32(t.index))
	return binary.BigEndian.AppendUint32(dst, id)
}

// identify returns the number of the message, if it is an intact one of t's.
func (b *bodies) identify(body []byte, t *target) (id uint32, ok bool) {
	if len(body) < headerBytes || string(body[:len(Marker)]) != Marker {
		return 0, false
	}
	numbers := body[len(Marker):]
	id = binary.BigEndian.Uint32(numbers[8:])
	return id, binary.BigEndian.Uint32(numbers) == b.run &&
		binary.BigEndian.Uint32(numbers[4:]) == uint32(t.index) &&
		bytes.Equal(body[headerBytes:], b.filler(t, id))
}
