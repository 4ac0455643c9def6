package disk

import (
	"hash/crc32"
	"slices"
)

// Remnant is one copy of some bytes that fail their checksum. They would be sound if
// their CRC-32C, begun from Seed, were Checksum.
type Remnant struct {
	Data           []byte
	Seed, Checksum uint32
}

const (
	// disputesMax bounds Mend's guesses to 64, so that a wrong one passes about once in 30 million times.
	disputesMax = 6
	// disputeGap is how many equal bytes it takes to end a stretch in which copies differ.
	disputeGap = 16
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Mend returns the sound bytes, if it can put them together from copies that were
// damaged in different places, or else nil.
func Mend(copies []Remnant) []byte {
	last := copies[len(copies)-1].Data
	copies = slices.DeleteFunc(slices.Clone(copies), func(c Remnant) bool { return len(c.Data) != len(last) })
	isSound := func(data []byte) bool {
		return slices.ContainsFunc(copies, func(c Remnant) bool { return crc32.Update(c.Seed, castagnoli, data) == c.Checksum })
	}
	if guess := vote(copies); isSound(guess) {
		return guess
	}
	// Two copies cannot outvote each other, so try each side of each dispute.
	first := copies[0].Data
	disputes := disputesBetween(first, last)
	for sides := 1; len(disputes) <= disputesMax && sides < 1<<len(disputes); sides++ {
		guess := slices.Clone(first)
		for i, d := range disputes {
			if sides>>i&1 == 1 {
				copy(guess[d.from:d.to], last[d.from:])
			}
		}
		if isSound(guess) {
			return guess
		}
	}
	return nil
}

// vote takes each byte from the first copy, unless two others agree on it.
func vote(copies []Remnant) []byte {
	guess := slices.Clone(copies[0].Data)
	for i, a := range copies[1:] {
		for _, b := range copies[i+2:] {
			for at, value := range a.Data {
				if value == b.Data[at] {
					guess[at] = value
				}
			}
		}
	}
	return guess
}

type stretch struct{ from, to int }

func disputesBetween(a, b []byte) (disputes []stretch) {
	for at := range a {
		switch last := len(disputes) - 1; {
		case a[at] == b[at]:
		case last >= 0 && at-disputes[last].to < disputeGap:
			disputes[last].to = at + 1
		default:
			disputes = append(disputes, stretch{at, at + 1})
		}
	}
	return disputes
}
