package protocol

import (
	"math"
	"time"

	"github.com/drover-mq/drover/internal/base/wire"
)

// Gateways time out their own consumers. The layout of the previous release still has fields for a leader that does so.

// ownsTimeouts tells a leader of the previous release, with each answer to a probe, to time out nothing.
const ownsTimeouts uint64 = math.MaxUint64

func appendRetiredFields(b []byte, isAnswer bool) []byte {
	var settled uint64
	if isAnswer {
		settled = ownsTimeouts
	}
	return append(wire.Uint(b, settled), 0, 0, 0)
}

func skipRetiredFields(r *wire.Reader) { _, _, _, _ = r.Uint(), r.Bytes(), r.Uint(), r.Uint() }

// timeoutMark sets the consumer timeout apart from the consumers that may precede it in a list.
const timeoutMark = 1 << 63

func appendTimeout(b []byte, timeout time.Duration) []byte {
	if timeout <= 0 {
		return appendList[uint64](b, nil)
	}
	return appendList(b, []uint64{timeoutMark | uint64(timeout)})
}

func readTimeout(r *wire.Reader) time.Duration {
	list := readList[uint64](r)
	if last := len(list) - 1; last >= 0 && list[last] >= timeoutMark {
		return time.Duration(list[last] - timeoutMark)
	}
	return 0
}
