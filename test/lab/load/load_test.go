package load

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"
	"testing"

	"github.com/drover-mq/drover/test/lab/history"
)

func framed(kind byte, payload []byte) []byte {
	return append(append(binary.BigEndian.AppendUint32([]byte{kind, 0, 1}, uint32(len(payload))), payload...), 0xce)
}

func confirm(method uint32, tag uint64, flags byte) []byte {
	return framed(frameMethod, append(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, method), tag), flags))
}

// playedConn gives its stream in pieces, and keeps what is written.
type playedConn struct {
	net.Conn
	stream     *bytes.Reader
	pieceBytes int
	written    bytes.Buffer
}

func (c *playedConn) Read(p []byte) (int, error)  { return c.stream.Read(p[:min(len(p), c.pieceBytes)]) }
func (c *playedConn) Write(p []byte) (int, error) { return c.written.Write(p) }

func socketFedWith(stream []byte, pieceBytes int) (s *socket, written *bytes.Buffer) {
	c := &playedConn{stream: bytes.NewReader(stream), pieceBytes: pieceBytes}
	return newSocket(c, func() {}), &c.written
}

func TestDeliveriesAreCheckedAndAnsweredWithoutTheLibrary(t *testing.T) {
	e := New(DefaultSpec(), nil)
	deliver := func(consumer string, tag uint64, flags byte, body []byte) []byte {
		method := append(be.AppendUint64(appendShort(be.AppendUint32(nil, basicDeliver), consumer), tag), flags, 0, 0)
		header := append(be.AppendUint64(be.AppendUint32(nil, classBasic), uint64(len(body))), 0, 0)
		return slices.Concat(framed(frameMethod, method), framed(frameHeader, header), framed(frameBody, body[:100]), framed(frameBody, body[100:]))
	}
	play := func(q *queue, stream []byte) (passed, answers []byte, err error) {
		sock, written := socketFedWith(stream, 33)
		s := &session{consumer: e.consumers[0], link: &link{socket: sock, endpoint: &Endpoint{}}}
		sock.setTaker((&direct{session: s, byTag: map[string]*subscription{"ours": s.newSubscription(q)}}).take)
		passed, err = io.ReadAll(sock)
		return bytes.ReplaceAll(passed, heartbeat, nil), written.Bytes(), err
	}
	q := e.queues[0]
	body := e.bodies.append(nil, q.target, 7)
	another := deliver("the library's", 2, 0, body)
	passed, answers, err := play(q, slices.Concat(deliver("ours", 1, 1, body), another, deliver("ours", 3, 0, body[:len(body)-1])))
	if got := q.deliveries.slice(); err != nil || len(got) != 1 || got[0].Message != 7 || !got[0].Redelivered || q.garbled != 1 {
		t.Errorf("recorded %+v and %d garbled bodies: %v", got, q.garbled, err)
	}
	if !bytes.Equal(passed, another) || !bytes.Equal(answers, slices.Concat(confirm(basicAck, 1, 0), confirm(basicAck, 3, 0))) {
		t.Errorf("the library got %d of its %d bytes, and the answers were %x", len(passed), len(another), answers)
	}
	whole := deliver("ours", 1, 0, body)
	unfinished := whole[:len(whole)-len(framed(frameBody, body[100:]))]
	if _, _, err := play(e.queues[1], slices.Concat(unfinished, whole)); !errors.Is(err, errContent) {
		t.Errorf("a delivery in the middle of another gave %v", err)
	}
}

func TestConfirmsAreReadInAnyOrderAndAnyPieces(t *testing.T) {
	const heartbeat, body = 8, 3
	stream := slices.Concat(
		confirm(basicAck, 5, 0), framed(heartbeat, nil), confirm(basicNack, 2, 0),
		framed(body, confirm(basicAck, 4, 0)[frameHeaderBytes:]), confirm(basicAck, 3, 1), confirm(basicAck, 99, 0))
	want := []history.Outcome{history.Confirmed, history.Nacked, history.Confirmed, history.Unanswered, history.Confirmed}
	engine := &Engine{}
	for size := 1; size <= len(stream); size++ {
		p, to := &publisher{engine: engine, firstTag: 1}, &target{}
		for range want {
			p.enqueue(to, 0)
			p.next(history.Channel{})
		}
		s, _ := socketFedWith(stream, size)
		s.setTaker(p.take)
		if _, err := io.ReadAll(s); err != nil {
			t.Fatal(err)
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

func TestOnlyBusyQueuesShareTheRateAndUnusedOnesHaveNoClients(t *testing.T) {
	spec := DefaultSpec()
	spec.Shards, spec.Unused, spec.Busy, spec.Backlog = 3, 400, 5, Backlog{Bytes: 100 << 10, Queues: 50, Even: true, Fixed: true}
	names, busy, consumed := map[string]bool{}, 0, 0
	for spec.Shard = range spec.Shards {
		e, before := New(spec, nil), 0.0
		for _, name := range e.QueueNames() {
			names[name] = true
		}
		for i, sum := range e.weights {
			if sum > before && e.targets[i].backlog > 0 {
				t.Errorf("%s has a fixed backlog and a share of the rate", e.targets[i].key)
			} else if sum > before {
				busy++
			}
			before = sum
		}
		for _, c := range e.consumers {
			consumed += len(c.queues)
		}
	}
	if len(names) != spec.Queues+spec.Unused || consumed != spec.Queues || busy != spec.Busy {
		t.Errorf("%d queues are declared, %d consumed and %d busy", len(names), consumed, busy)
	}
}
