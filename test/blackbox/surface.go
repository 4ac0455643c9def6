package main

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"
)

// surface tries the commands, the credentials and the sockets, while the load shows that none of it does harm.
func surface(r *run) {
	r.exitCodes()
	r.garbage(r.working()[0])
	r.impostors()
	n := r.working()[0]
	held := r.settle().Replicas[n.name]
	r.kill(n)
	var doc struct{ Replicas []Replica }
	_, out := r.cli(time.Minute, "inspect", n.dir, "--json")
	err := json.Unmarshal([]byte(out), &doc)
	r.expect(ruleInterface, "inspect lists what the node listed", lasting(held), lasting(doc.Replicas), fmt.Sprint(err))
	r.heal()
}

// lasting names the copies' queues, without the short-lived ones.
func lasting(replicas []Replica) (queues []string) {
	for _, c := range replicas {
		if !strings.HasPrefix(c.Queue, "churn") {
			queues = append(queues, c.Queue)
		}
	}
	slices.Sort(queues)
	return queues
}

func (r *run) exitCodes() {
	exits := func(rule string, want int, line string) {
		code, out := r.cli(healLimit, append(strings.Fields(line), "--url", r.nodes[0].url())...)
		r.expect(rule, "exit code of "+line, want, code, out)
	}
	exits(ruleUnsafe, 3, "drain n3 n4 n5 n6 n7")
	exits(ruleUnsafe, 3, "drain n3 n4 n5 n6 n7 --dry-run")
	exits(ruleUnsafe, 3, "remove n2")
	exits(ruleInterface, 2, "drain")
	exits(ruleInterface, 2, "status --no-such-flag")
	exits(ruleInterface, 1, "drain no-such-node")
	exits(ruleInterface, 0, "drain n2 --dry-run")
	exits(ruleInterface, 0, "undrain n2")
	for _, n := range r.settle().Status.Nodes {
		r.expect(ruleInterface, "state after refusals and dry runs", "active", n.State, n.Name)
	}
	exits(ruleInterface, 0, "moves pause")
	r.drain(r.nodes[1])
	exits(ruleInterface, 4, "drain n2 --timeout 1s")
	exits(ruleUnsafe, 3, "remove n2")
	r.cli(time.Second, "drain", "n2", "--url", r.nodes[0].url()) // Interrupted, which must not cancel it.
	exits(ruleInterface, 0, "moves resume")
	r.settle()
	exits(ruleInterface, 0, "drain n2")
	r.undrainAll()
	for _, n := range []*node{r.nodes[0], r.nodes[r.founders-1]} {
		code, out := r.initAt(n, "secret")
		r.expect(ruleInterface, "exit code of a repeated init", 0, code, out)
	}
	r.settle()

	host := r.nodes[0].ip
	for path, want := range map[string]int{"/healthz": 200, "/readyz": 200, "/metrics": 200,
		"/v1/status": 401, "/v1/queues": 401, "/v1/replicas": 401, "/api/queues": 401} {
		for _, login := range []string{"", user + ":wrong@", "guest:guest@"} {
			code, _ := fetch("http://" + login + host + ":15672" + path)
			r.expect(ruleInterface, "GET "+path+" as "+login, want, code, "")
		}
	}
	_, err := amqp.Dial("amqp://" + user + ":wrong@" + host + ":5672/")
	r.expect(ruleInterface, "AMQP refuses a wrong password", true, err != nil, "")
}

// impostors starts nodes that must not get in.
func (r *run) impostors() {
	must(os.WriteFile(r.path("wrong"), []byte(strings.ToUpper(secret)), 0o600))
	code, out := r.initAt(r.nodes[0], "wrong")
	r.expect(ruleInterface, "exit code of init with a wrong secret", 1, code, out)

	wrongSecret, foreign, twin := r.nodeAt(100), r.nodeAt(101), r.nodeAt(102)
	defer reap(wrongSecret, foreign)
	r.launch(wrongSecret, "--advertise", wrongSecret.peer(), "--secret-file", r.path("wrong"))
	r.launch(foreign, "--advertise", foreign.peer(), "--join", foreign.peer())
	code, out = r.initAt(foreign, "secret")
	r.expect(ruleInterface, "exit code of another cluster's init", 0, code, out)
	r.stop(foreign)
	r.launch(foreign, "--advertise", foreign.peer())

	twin.name, twin.rack, twin.dir = r.nodes[0].name, r.nodes[0].rack, r.nodes[0].dir
	code, out = r.cli(30*time.Second, r.serveArgs(twin)...)
	r.expect(ruleInterface, "exit code of serve on a directory in use", 1, code, out)
	r.sleep(5 * time.Second)
	r.expect(ruleInterface, "nodes, after impostors tried to join", len(r.nodes), len(r.settle().Status.Nodes), "")
}

func frame(kind byte, channel uint16, payload []byte) []byte {
	b := binary.BigEndian.AppendUint16([]byte{kind}, channel)
	b = binary.BigEndian.AppendUint32(b, uint32(len(payload)))
	return append(append(b, payload...), 0xCE)
}

// greeting is what a client sends to log in and open channel 1, a piece for each answer.
func greeting() [][]byte {
	login := "\x00" + user + "\x00" + password
	return [][]byte{
		[]byte("AMQP\x00\x00\x09\x01"),
		frame(1, 0, fmt.Appendf(nil, "\x00\x0a\x00\x0b\x00\x00\x00\x00\x05PLAIN\x00\x00\x00%c%s\x05en_US", len(login), login)),
		append(frame(1, 0, []byte("\x00\x0a\x00\x1f\x00\x10\x00\x02\x00\x00\x00\x00")), frame(1, 0, []byte("\x00\x0a\x00\x28\x01/\x00\x00"))...),
		frame(1, 1, []byte("\x00\x14\x00\x0a\x00")),
	}
}

// hurl sends bytes after the given pieces of greeting. It reports whether the node then closed the channel,
// the connection or the socket within wait.
func hurl(address string, pieces [][]byte, attack []byte, wait time.Duration) bool {
	conn, err := net.Dial("tcp", address)
	if err != nil {
		return false
	}
	defer conn.Close()
	buf := make([]byte, 4096)
	_ = conn.SetDeadline(time.Now().Add(30 * time.Second))
	for _, piece := range pieces {
		_, _ = conn.Write(piece) // The read fails too.
		if _, err := conn.Read(buf); err != nil {
			return false
		}
	}
	_ = conn.SetDeadline(time.Now().Add(wait))
	_, _ = conn.Write(attack) // The node may hang up before the end.
	n, err := io.ReadAtLeast(conn, buf, 11)
	if err != nil {
		return !os.IsTimeout(err)
	}
	return bytes.Contains(buf[:n], []byte("\x00\x0a\x00\x32")) || bytes.Contains(buf[:n], []byte("\x00\x14\x00\x28"))
}

// garbage sends malformed, oversized and random bytes to each of a node's ports.
func (r *run) garbage(n *node) {
	publish := frame(1, 1, []byte("\x00\x3c\x00\x28\x00\x00\x00\x04void\x00"))
	header := func(size uint64) []byte {
		return frame(2, 1, append(binary.BigEndian.AppendUint64([]byte{0, 60, 0, 0}, size), 0, 0))
	}
	declare := []byte("\x00\x32\x00\x0a\x00\x00\x04void\x01") // passive, so that mutations rarely make queues
	nested := []byte{0, 0, 0, 0}
	for range 15000 {
		nested = slices.Concat(binary.BigEndian.AppendUint32(nil, uint32(len(nested)+3)), []byte("\x01kF"), nested)
	}
	attacks := [][]byte{
		[]byte("\x01\x00\x01\xff\xff\xff\xff"),              // a frame of 4 GiB
		frame(3, 1, make([]byte, 1<<20)),                    // above frame-max
		[]byte("\x08\x00\x00\x00\x00\x00\x00\x00"),          // no frame end
		frame(9, 0, nil),                                    // an unknown type
		frame(1, 1, []byte{0, 60}),                          // half a method
		frame(1, 1, []byte{9, 9, 9, 9}),                     // an unknown method
		frame(1, 9, append(declare, 0, 0, 0, 0)),            // a channel that is not open
		frame(1, 1, append(declare, 0xff, 0xff, 0xff, 0xf)), // a table longer than its frame
		frame(1, 1, append(declare, nested...)),
		frame(3, 1, []byte("a body out of nowhere")),
		slices.Concat(publish, header(1<<62)),
		slices.Concat(publish, header(1<<64-1)),
		slices.Concat(publish, header(1), frame(3, 1, []byte("too long"))),
		slices.Concat(publish, publish),
	}
	for i, attack := range attacks {
		r.expect(ruleInterface, fmt.Sprint("malformed AMQP ", i, " is refused"), true, hurl(n.ip+":5672", greeting(), attack, 20*time.Second), "")
	}
	valid := slices.Concat(publish, header(2), frame(3, 1, []byte("ok")))
	for i := range 600 {
		attack := slices.Clone(valid)
		for range 1 + r.rng.IntN(4)*r.rng.IntN(12) {
			attack[r.rng.IntN(len(attack))] = byte(r.rng.Uint32())
		}
		hurl(n.ip+":5672", greeting()[:min(i%8, 4)], attack, 5*time.Millisecond)
		hurl(n.ip+[]string{":7672", ":15672"}[i%2], nil, bytes.Repeat(attack[i%len(attack):], 1+i), 5*time.Millisecond)
	}
	r.expect(ruleCrash, n.name+" is healthy after garbage", nil, n.get("/healthz", nil), "")
}
