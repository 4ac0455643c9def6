package cluster

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
)

// Harm is a way in which a disk damages one file.
type Harm string

// The harms.
const (
	FlippedBit     Harm = "a flipped bit"
	LostWrite      Harm = "a lost write"
	MisplacedWrite Harm = "a misplaced write"
	Truncation     Harm = "a truncation"
	MissingFile    Harm = "a missing file"
)

// Harms lists them all.
var Harms = []Harm{FlippedBit, LostWrite, MisplacedWrite, Truncation, MissingFile}

// harmBytesMax is the most that a lost or misplaced write covers.
const harmBytesMax = 64 << 10

// Inflict damages a file that the node uses, at a byte drawn from all that it has written,
// and returns the file's name. The node may be running.
func (n *Node) Inflict(h Harm, random *rand.Rand) (name string, err error) {
	var chosen []byte
	total := 0
	err = n.EachFileIn("wal", func(candidate string, f *os.File) error {
		data, err := io.ReadAll(f)
		data = bytes.TrimRight(data, "\x00")
		total += len(data)
		if len(data) > 0 && random.IntN(total) < len(data) {
			name, chosen = candidate, data
		}
		return err
	})
	if err != nil || name == "" {
		return name, err
	}
	err = inflict(h, filepath.Join(n.DataDir(), name), chosen, random)
	if errors.Is(err, fs.ErrNotExist) {
		return name, nil // The node has just deleted or renamed it.
	}
	return name, err
}

// FlipBitInBlock finds the block of a cold file that holds some bytes, and flips a bit in the nth
// mark of that block. It reports whether it did. The node may be running.
func (n *Node) FlipBitInBlock(holding, mark []byte, nth int) (flipped bool, err error) {
	const blockBytes = 4 << 10
	err = n.EachFileIn("wal/cold", func(_ string, f *os.File) error {
		data, err := io.ReadAll(f)
		at := bytes.Index(data, holding)
		if err != nil || at < 0 {
			return err
		}
		at -= at % blockBytes
		parts := bytes.SplitAfterN(data[at:min(at+blockBytes, len(data))], mark, nth+2)
		if len(parts) < nth+2 {
			return nil
		}
		at += len(bytes.Join(parts[:nth+1], nil)) - 1
		flipped = true
		return cmp.Or(overwrite(f.Name(), []byte{data[at] ^ 1}, at), fs.SkipAll)
	})
	return flipped, err
}

func inflict(h Harm, path string, data []byte, random *rand.Rand) error {
	at := random.IntN(len(data))
	length := min(1+random.IntN(harmBytesMax), len(data)-at)
	var wrong []byte
	switch h {
	case Truncation:
		return os.Truncate(path, int64(at))
	case MissingFile:
		return os.Remove(path)
	case FlippedBit:
		wrong = []byte{data[at] ^ 1<<random.IntN(8)}
	case LostWrite:
		wrong = make([]byte, length)
	case MisplacedWrite:
		wrong = data[random.IntN(len(data)-length+1):][:length]
	}
	return overwrite(path, wrong, at)
}

func overwrite(path string, wrong []byte, at int) error {
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(wrong, int64(at))
	return errors.Join(err, f.Close())
}
