package disk

import (
	"bytes"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"testing"
)

func soundBytes() []byte {
	b := make([]byte, 4000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b)
	return b
}

// damagedAt returns a copy with a seed of its own, and a wrong byte at each offset.
func damagedAt(seed uint32, offsets ...int) Remnant {
	data := soundBytes()
	r := Remnant{Data: data, Seed: seed, Checksum: crc32.Update(seed, castagnoli, data)}
	for _, at := range offsets {
		data[at] ^= byte(seed)
	}
	return r
}

func TestMend(t *testing.T) {
	noChecksum, short := damagedAt(1, 5), damagedAt(3)
	noChecksum.Checksum, short.Data = 0, short.Data[:100]
	many := func(from int) (offsets []int) {
		for at := from; at < 4000; at += 300 {
			offsets = append(offsets, at)
		}
		return offsets
	}
	for name, c := range map[string]struct {
		copies []Remnant
		mends  bool
	}{
		"one copy":                             {[]Remnant{damagedAt(1, 5)}, false},
		"two, in different places":             {[]Remnant{damagedAt(1, 0, 1, 2, 900), damagedAt(2, 500, 3999)}, true},
		"two, in the same place":               {[]Remnant{damagedAt(1, 5), damagedAt(2, 5)}, false},
		"two, in too many places to guess":     {[]Remnant{damagedAt(1, many(0)...), damagedAt(2, many(100)...)}, false},
		"three, in as many":                    {[]Remnant{damagedAt(1, many(0)...), damagedAt(2, many(100)...), damagedAt(3, many(200)...)}, true},
		"three, of which two are wrong alike":  {[]Remnant{damagedAt(1, 5), damagedAt(1, 5), damagedAt(3, 900)}, true},
		"one has lost its checksum":            {[]Remnant{noChecksum, damagedAt(2, 500)}, true},
		"only the checksum of one was damaged": {[]Remnant{damagedAt(2, 500), {Data: soundBytes()}}, true},
		"one has another length":               {[]Remnant{short, damagedAt(1, 5), damagedAt(2, 500)}, true},
	} {
		t.Run(name, func(t *testing.T) {
			first := slices.Clone(c.copies[0].Data)
			if got := Mend(c.copies); (got != nil) != c.mends || c.mends && !bytes.Equal(got, soundBytes()) {
				t.Errorf("it gave %d bytes", len(got))
			}
			if !bytes.Equal(first, c.copies[0].Data) {
				t.Error("it changed a copy")
			}
		})
	}
}

func TestMendNeverGivesWrongBytes(t *testing.T) {
	random, mended := rand.New(rand.NewPCG(1, 1)), 0
	for range 2000 {
		var copies []Remnant
		for seed := range 2 + random.Uint32N(3) {
			c := damagedAt(seed + 1)
			for range 1 + random.IntN(4) {
				from := random.IntN(len(c.Data))
				clear(c.Data[from:min(from+1+random.IntN(512), len(c.Data))])
			}
			copies = append(copies, c)
		}
		if got := Mend(copies); got != nil {
			if mended++; !bytes.Equal(got, soundBytes()) {
				t.Fatal("the bytes are wrong")
			}
		}
	}
	if mended == 0 {
		t.Error("nothing was mended")
	}
}
