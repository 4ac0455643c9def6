package amqp

import (
	"github.com/drover-mq/drover/internal/base/health"
)

const (
	// FrameBytesMax is the largest frame_max that Drover agrees to.
	FrameBytesMax = 128 << 10
	// HeaderBytesMax is the largest Header that can be delivered, since a header cannot be split.
	HeaderBytesMax = FrameBytesMax - HeaderFrameOverhead
	// HeaderFrameOverhead is what a frame adds to a Header.
	HeaderFrameOverhead = FrameOverhead + 12
	// ArgumentsBytesMax bounds the arguments of a queue, an exchange or a binding, as they
	// are on the wire. Nodes keep them in memory for as long as the thing exists.
	ArgumentsBytesMax = FrameBytesMax
	// Arguments of over half that must also take at most decodedBytesMax in memory.
	decodedBytesMax = 1 << 20
)

// CheckArguments refuses arguments that are too large to keep.
func CheckArguments(args Table) *Error {
	if len(args) == 0 {
		return nil
	}
	encoded, err := args.MarshalBinary()
	if err != nil {
		return Errorf(PreconditionFailed, "invalid arguments: %v", err)
	}
	if len(encoded) > ArgumentsBytesMax {
		return Errorf(PreconditionFailed, "the arguments take %d bytes, and may take at most %d (%w)", len(encoded), ArgumentsBytesMax, health.ArgumentBytes)
	}
	if len(encoded) > ArgumentsBytesMax/2 && args.MemoryBytes() > decodedBytesMax {
		return Errorf(PreconditionFailed, "the arguments have so many fields that they take %d bytes of memory (%w)", args.MemoryBytes(), health.ArgumentBytes)
	}
	return nil
}

// MemoryBytes estimates what the table takes in memory, which can be fifty times its size on the wire.
func (t Table) MemoryBytes() int64 {
	const mapBytes, fieldBytes = 320, 48
	if len(t) == 0 {
		return fieldBytes
	}
	total := int64(mapBytes)
	for key, v := range t {
		total += fieldBytes + int64(len(key)) + valueBytes(v)
	}
	return total
}

// EncodedBytesMax bounds the size of the table's encoding.
func (t Table) EncodedBytesMax() int64 {
	total := int64(valueHeadBytesMax)
	for key, v := range t {
		total += 1 + int64(len(key)) + encodedBytesMax(v)
	}
	return total
}

// valueHeadBytesMax covers a type and a length, or a type and any value of a fixed size.
const valueHeadBytesMax = 9

func encodedBytesMax(v any) int64 {
	total := int64(valueHeadBytesMax)
	switch v := v.(type) {
	case string:
		total += int64(len(v))
	case []byte:
		total += int64(len(v))
	case Table:
		return v.EncodedBytesMax()
	case []any:
		for _, item := range v {
			total += encodedBytesMax(item)
		}
	}
	return total
}

func valueBytes(v any) int64 {
	total := int64(32)
	switch v := v.(type) {
	case string:
		total += int64(len(v))
	case []byte:
		total += int64(len(v))
	case Table:
		total += v.MemoryBytes()
	case []any:
		for _, item := range v {
			total += valueBytes(item)
		}
	}
	return total
}
