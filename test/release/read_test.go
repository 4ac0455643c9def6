package release_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	amqp "github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/test/lab/cluster"
)

// opening is a way to open a fixture.
type opening struct {
	name string
	// outage is what the nodes' clocks are set to show since the fixture was written, whatever today's date is.
	outage    time.Duration
	finalizes bool
}

var openings = []opening{
	{"before finalizing", 24 * time.Hour, false},
	{"after finalizing", 24 * time.Hour, true},
	{"when the delays and TTLs of a year have ended", 2 * longWait, true},
}

var afterTheLongestDelay = opening{"when the delay of ten years has ended", longestDelay + longWait, true}

func TestEveryReleasesDataDirectoryStillServes(t *testing.T) {
	fixtures, _ := filepath.Glob("testdata/v*/*.tar.gz")
	if len(fixtures) == 0 {
		t.Fatal("there is no fixture")
	}
	for _, fixture := range fixtures {
		ways := openings
		if filepath.Base(fixture) == alone {
			ways = append(slices.Clip(ways), afterTheLongestDelay)
		}
		for _, how := range ways {
			t.Run(filepath.Base(filepath.Dir(fixture))+" "+filepath.Base(fixture)+" "+how.name, func(t *testing.T) {
				t.Parallel()
				readFixture(t, fixture, how)
			})
		}
	}
}

// This keeps the writer fit for the next release. No long outage can be staged here, since this machine has not rebooted.
func TestThisBuildsDataDirectoryServes(t *testing.T) {
	for name := range nodesOf {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fixture := filepath.Join(t.TempDir(), name)
			writeFixture(t, thisBuild, fixture)
			readFixture(t, fixture, openings[0])
			if name == stopped {
				readBackup(t, filepath.Join(filepath.Dir(fixture), backupFile))
			}
		})
	}
}

func readFixture(t *testing.T, fixture string, how opening) {
	name := filepath.Base(fixture)
	s := newSite(t, thisBuild, nodesOf[name])
	written := s.open(fixture, how.outage)
	if how.finalizes {
		s.finalize()
	}
	if name == killed {
		s.operate("moves", "limit", "off")
		s.operate("drain", "n1", "--timeout", patience.String())
		s.Nodes()[0].Kill()
	}
	s.readAll(written, how.outage)
	if name == alone {
		s.readLongestDelay(s.channel(admin, "/"), how.outage > longestDelay)
	}
	for _, crash := range s.Crashes() {
		t.Error(crash)
	}
}

func TestEveryReleasesBackupRestoresWhole(t *testing.T) {
	backups, _ := filepath.Glob("testdata/v*/" + backupFile)
	if len(backups) == 0 {
		t.Fatal("there is no backup")
	}
	for _, backup := range backups {
		t.Run(filepath.Base(filepath.Dir(backup)), func(t *testing.T) { readBackup(t, backup) })
	}
}

func readBackup(t *testing.T, backup string) {
	s := newSite(t, thisBuild, 3)
	s.isRestored = true
	written := s.unpack(backup)
	check(t, s.Form(t.Context()))
	_, err := cluster.Output(s.Command(t.Context(), s.entrance(), "restore", filepath.Join(s.Dir, "backup"), "--overwrite-definitions")) // The new cluster has its own administrator.
	check(t, err)
	s.readAll(written, 0)
}

// readAll takes every message, some time after the fixture was written.
func (s site) readAll(written notes, outage time.Duration) {
	s.checkDefinitions(written.Definitions)
	s.checkTenant()

	ch := s.channel(admin, "/")
	if written.HasEnds {
		s.readEnds()
	}
	s.readBacklogs(ch)
	s.readPriorities(ch)
	s.readLetters(ch)
	// A restored delay ends at its time of day, while a restored TTL goes on from what was left.
	s.readTimed(ch, outage > longWait || s.isRestored && time.Since(written.Written) > longWait, outage > longWait)
	if written.HasWork {
		s.readWork(outage > longWait)
	}
}

func (s site) unpack(archive string) (written notes) {
	command(s.t, "tar", "-xzf", archive, "-C", s.Dir)
	encoded, err := os.ReadFile(filepath.Join(s.Dir, notesFile))
	check(s.t, errors.Join(err, json.Unmarshal(encoded, &written)))
	return written
}

// addUptime makes it seem that a node's machine ran throughout an outage. Under cluster version 4 no other time counts.
// The file has the reading in its third word, and a checksum in its fourth. Earlier releases wrote none.
func addUptime(dataDir string, outage time.Duration) error {
	path := filepath.Join(dataDir, "uptime")
	saved, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	words := wire.Fixed(saved[:16:16], wire.NewReader(saved[16:]).Fixed()+uint64(outage))
	return os.WriteFile(path, wire.Fixed(words, xxhash.Sum64(words)), 0o600)
}

// open starts a fixture's nodes at new addresses, with a new secret.
func (s site) open(fixture string, outage time.Duration) notes {
	t, written := s.t, s.unpack(fixture)
	clock := cluster.Faults{ClockOffsetMillis: time.Until(written.Written.Add(outage)).Milliseconds()}
	for i := range s.Config.Nodes {
		n, err := s.Prepare(fmt.Sprint("n", i+1), fmt.Sprint("r", i%s.Racks+1))
		check(t, err)
		check(t, errors.Join(addUptime(n.DataDir(), outage), n.Inject(clock), n.Start()))
	}
	eventually(t, func() error {
		status, err := s.api().Status(t.Context())
		if err == nil && status.Live() < s.Config.Nodes {
			err = fmt.Errorf("not all nodes are live: %v", status)
		}
		return errors.Join(err, s.entrance().API().Ready(t.Context()))
	})
	return written
}

func (s site) finalize() {
	type status struct {
		Version struct{ Active, Newest version.Number } `json:"cluster_version"`
		Nodes   []struct {
			Newest version.Number `json:"newest_cluster_version"`
		}
	}
	var doc status
	eventually(s.t, func() error { // Until a node has joined again, the metadata has it down for its old release.
		err := s.api().Get(s.t.Context(), "/v1/status", &doc)
		for _, n := range doc.Nodes {
			if err == nil && n.Newest != version.Supported.Newest {
				err = fmt.Errorf("a node is known to support only version %d", n.Newest)
			}
		}
		return err
	})
	s.operate("upgrade", "finalize")
	if check(s.t, s.api().Get(s.t.Context(), "/v1/status", &doc)); doc.Version.Active != version.Supported.Newest {
		s.t.Fatalf("the cluster has version %d after finalizing", doc.Version.Active)
	}
}

// checkDefinitions requires the same items as the release exported. A later build may say more about each.
func (s site) checkDefinitions(want map[string]any) {
	var got map[string]any
	check(s.t, s.api().Get(s.t.Context(), "/api/definitions", &got))
	if queues, _ := got["queues"].([]any); s.isRestored {
		got["queues"] = slices.DeleteFunc(queues, standsForClosedQueue)
	}
	for _, section := range []string{"vhosts", "users", "permissions", "exchanges", "queues", "bindings", "policies"} {
		if items, _ := want[section].([]any); len(items) == 0 || !includes(got[section], items) {
			s.t.Errorf("the %s are\n%v\nand were\n%v", section, got[section], want[section])
		}
	}
}

// includes compares JSON values. The order of a list does not count, nor do keys that only got has.
func includes(got, want any) bool {
	switch want := want.(type) {
	case map[string]any:
		got, isMap := got.(map[string]any)
		for key := range want {
			isMap = isMap && includes(got[key], want[key])
		}
		return isMap
	case []any:
		got, _ := got.([]any)
		isMissing := func(item any) bool { return !slices.ContainsFunc(got, func(g any) bool { return includes(g, item) }) }
		return len(got) == len(want) && !slices.ContainsFunc(want, isMissing)
	}
	return got == want
}

// checkTenant tries the tenant's password, its permissions and its policy, under which its queue is full.
func (s site) checkTenant() {
	for _, login := range [][2]string{{"wrong", tenant}, {tenant, "/"}} {
		if conn, err := s.dial(tenant, login[0], login[1]); err == nil {
			conn.Close()
			s.t.Errorf("the tenant has logged in to %q with the password %q", login[1], login[0])
		}
	}
	ch := s.channel(tenant, tenant)
	if s.publish(ch, "", "own", message("own", 1)) {
		s.t.Error("the policy no longer limits the tenant's queue")
	}
	s.expect(ch, "own", 1, func(int) expected { return expected{series: "own"} })
	if _, err := ch.QueueDeclare("other", true, false, false, false, nil); err == nil {
		s.t.Error("the tenant may declare any queue")
	}
}

// expected describes a delivery.
type expected struct {
	series      string
	number      int
	redelivered bool
	priority    uint8
	// header, unless it is empty, must have this value.
	header string
	value  any
}

// expect consumes so many messages, checks each, and requires that the queue is empty then.
func (s site) expect(ch *amqp.Channel, queue string, count int, nth func(int) expected) {
	s.t.Helper()
	s.expectEach(ch, queue, count, func(i int, _ amqp.Delivery) expected { return nth(i) })
}

func (s site) expectEach(ch *amqp.Channel, queue string, count int, nth func(int, amqp.Delivery) expected) {
	t := s.t
	t.Helper()
	deliveries, err := ch.Consume(queue, queue, true, false, false, false, nil)
	check(t, err)
	for i := range count {
		d := s.receive(deliveries)
		want := nth(i, d)
		want.redelivered = want.redelivered || s.isRestored && d.Redelivered
		m := message(want.series, want.number)
		isIntact := string(d.Body) == string(m.Body) && d.ContentType == m.ContentType && d.MessageId == m.MessageId && d.DeliveryMode == m.DeliveryMode && d.Headers["series"] == want.series
		if !isIntact || d.Redelivered != want.redelivered || d.Priority != want.priority || d.Headers[want.header] != want.value {
			t.Fatalf("delivery %d of %s is %.20q, redelivered: %v, priority %d, headers %v; want %+v", i, queue, d.Body, d.Redelivered, d.Priority, d.Headers, want)
		}
	}
	check(t, ch.Cancel(queue, false))
	for d := range deliveries {
		t.Fatalf("%s has one more message, %.20q", queue, d.Body)
	}
	if d, found, err := ch.Get(queue, true); found || err != nil {
		t.Fatalf("%s has one more message, %.20q: %v", queue, d.Body, err)
	}
}

// readBacklogs also declares each queue again as its application would, and adds a message through its binding.
func (s site) readBacklogs(ch *amqp.Channel) {
	for _, q := range backlogs {
		_, err := ch.QueueDeclare(q.name, true, false, false, false, q.args)
		if check(s.t, err); !s.publish(ch, "amq.direct", q.name, message(q.name, q.messages)) {
			s.t.Fatalf("%s takes no new message", q.name)
		}
		s.awaitCounts(q.name, counts{Ready: q.messages - taken + 1})
		s.expect(ch, q.name, q.messages-taken+1, func(i int) expected {
			return expected{series: q.name, number: taken + i, redelivered: i < 2*taken}
		})
	}
}

func (s site) readPriorities(ch *amqp.Channel) {
	for queue := range ranked {
		s.expect(ch, queue, priorities*perLine, func(i int) expected {
			priority := priorities - i/perLine
			return expected{series: queue, number: i%perLine*priorities + priority - 1, redelivered: i < taken, priority: uint8(priority)}
		})
	}
}

func diedOf(reason, queue string) func(int) expected {
	return func(i int) expected {
		return expected{series: queue, number: i, header: "x-first-death-reason", value: reason}
	}
}

// readLetters makes room for the letters whose target was full, and a route for those that had none.
func (s site) readLetters(ch *amqp.Channel) {
	s.awaitLetters()
	s.expect(ch, "dead", perLine, diedOf("maxlen", "overflowing"))
	s.expect(ch, "overflowing", 1, func(int) expected { return expected{series: "overflowing", number: perLine} })

	_, err := ch.QueueDeclare("rescued", true, false, false, false, nil)
	check(s.t, errors.Join(err, ch.QueueBind("rescued", "stranded", "morgue", false, nil)))
	s.expect(ch, "rescued", perLine, diedOf("rejected", "stranded"))
}

// readTimed checks the messages that have a delay or a TTL. Those with longWait must neither be early nor be lost.
func (s site) readTimed(ch *amqp.Channel, delayIsOver, ttlIsOver bool) {
	delays := []time.Duration{briefDelay}
	if delayIsOver {
		delays = append(delays, longWait)
	}
	if ttlIsOver {
		s.expect(ch, "expired", perLine, diedOf("expired", "expiring"))
	} else {
		s.expect(ch, "expiring", perLine, func(i int) expected { return expected{series: "expiring", number: i} })
	}
	arrived := map[time.Duration]int{} // Only messages with equal delays keep their order.
	s.expectEach(ch, "due", len(delays)*perLine, func(_ int, d amqp.Delivery) expected {
		delay := delays[0]
		if last := delays[len(delays)-1]; d.Headers["x-delay"] == -last.Milliseconds() {
			delay = last
		}
		arrived[delay]++
		return expected{series: "due", number: arrived[delay] - 1, header: "x-delay", value: -delay.Milliseconds()}
	})
	s.awaitCounts("amq.delayed.later", counts{Ready: (2 - len(delays)) * perLine})
}

func (s site) readLongestDelay(ch *amqp.Channel, isOver bool) {
	due := 0
	if isOver {
		due = perLine
	}
	s.awaitCounts("amq.delayed.much-later", counts{Ready: perLine - due})
	s.expect(ch, "distant", due, func(i int) expected {
		return expected{series: "distant", number: i, header: "x-delay", value: -longestDelay.Milliseconds()}
	})
}
