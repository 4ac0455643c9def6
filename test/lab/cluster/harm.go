package cluster

import (
	"bytes"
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
	dir := filepath.Join(n.DataDir(), "wal")
	var chosen []byte
	total := 0
	err = eachFile(dir, func(candidate string, f *os.File) error {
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
	err = inflict(h, filepath.Join(dir, name), chosen, random)
	if errors.Is(err, fs.ErrNotExist) {
		return name, nil // The node has just deleted or renamed it.
	}
	return name, err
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
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(wrong, int64(at))
	return errors.Join(err, f.Close())
}
