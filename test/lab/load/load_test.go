package load

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/drover-mq/drover/test/lab/history"
)

func frame(kind byte, payload []byte) []byte {
	return append(append(binary.BigEndian.AppendUint32([]byte{kind, 0, 1}, uint32(len(payload))), payload...), 0xce)
}

func confirm(method uint32, tag uint64, flags byte) []byte {
	return frame(frameMethod, append(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, method), tag), flags))
}

func TestConfirmsAreReadInAnyOrderAndAnyPieces(t *testing.T) {
	const heartbeat, body = 8, 3
	stream := slices.Concat(
		confirm(basicAck, 5, 0), frame(heartbeat, nil), confirm(basicNack, 2, 0),
		frame(body, confirm(basicAck, 4, 0)[frameHeaderBytes:]), confirm(basicAck, 3, 1), confirm(basicAck, 99, 0))
	want := []history.Outcome{history.Confirmed, history.Nacked, history.Confirmed, history.Unanswered, history.Confirmed}
	engine := &Engine{}
	for size := 1; size <= len(stream); size++ {
		p, to := &publisher{engine: engine, firstTag: 1}, &target{}
		for range want {
			p.enqueue(to, 0)
			p.next(history.Channel{})
		}
		s := &socket{onConfirm: p.confirmed}
		for piece := range slices.Chunk(stream, size) {
			s.scan(piece)
		}
		for i, got := range to.publishes.slice() {
			if got.Outcome != want[i] {
				t.Fatalf("in pieces of %d, tag %d came to %d, want %d", size, i+1, got.Outcome, want[i])
			}
		}
	}
}

func TestAnUnansweredPublishIsSentAgainWithItsTime(t *testing.T) {
	p, quiet, other := &publisher{engine: &Engine{}, firstTag: 1}, &target{}, &target{}
	p.enqueue(other, 1)
	p.enqueue(quiet, 2)
	p.next(history.Channel{})
	p.next(history.Channel{})
	p.confirmed(1, false, true)
	p.enqueue(other, 3)
	p.abandon()
	if want := []job{{quiet, 2}, {other, 3}}; !slices.Equal(p.queued, want) || quiet.waiting.Load() != 1 {
		t.Errorf("the next publishes are %v, want %v, and %d wait", p.queued, want, quiet.waiting.Load())
	}
}

func TestBodiesVouchForEveryByte(t *testing.T) {
	b, to := newBodies(DefaultSpec()), &target{index: 7}
	body := b.append(nil, to, 42)
	if id, ok := b.identify(body, to); !ok || id != 42 || len(body) != 1024 {
		t.Fatalf("message %d of %d bytes, intact: %v", id, len(body), ok)
	}
	if _, ok := b.identify(body, &target{index: 8}); ok {
		t.Error("accepted by the wrong queue")
	}
	for i := range body {
		altered := slices.Clone(body)
		altered[i] ^= 1
		_, alteredOK := b.identify(altered, to)
		if _, shortOK := b.identify(body[:i], to); alteredOK || shortOK {
			t.Fatalf("accepted although altered or cut at byte %d", i)
		}
	}
}

func TestShardsDivideTheWorkload(t *testing.T) {
	spec := DefaultSpec()
	spec.Shards, spec.Backlog = 3, Backlog{Bytes: 1000 << 10, Queues: 10, Largest: 400 << 10}
	var share float64
	var queues, backlog int
	for spec.Shard = range spec.Shards {
		e := New(spec, nil)
		share, queues = share+e.weights[len(e.weights)-1], queues+len(e.queues)
		for _, to := range e.targets {
			backlog += to.backlog
		}
	}
	if share < 0.999 || share > 1.001 || queues != spec.Queues || backlog < 995 || backlog > 1005 {
		t.Errorf("%v of the rate, %d queues, a backlog of %d", share, queues, backlog)
	}
}
