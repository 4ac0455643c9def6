package runbooks

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/test/lab/cluster"
)

var restoreSeeds = flag.String("restore-seeds", "0:4", "compare restores of the seeds from A up to B, given as A:B")

// A cluster with random features is backed up, and restored into another amid interruptions. Both must then deliver the same.
func TestARestoredClusterDeliversWhatTheFirstDoes(t *testing.T) {
	var from, to uint64
	_, err := fmt.Sscanf(*restoreSeeds, "%d:%d", &from, &to)
	must(t, err)
	for seed := from; seed < to; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			first, second := stage(t, nil, cluster.Config{Nodes: 1, Racks: 1}), stage(t, nil, cluster.Config{Nodes: 1, Racks: 1})
			e, place := newEstate(first, rand.New(rand.NewPCG(seed, 0))), filepath.Join(first.Dir, "backups")
			stopWork := e.startWorkers()
			for range 1 + e.IntN(2) {
				time.Sleep(time.Duration(e.IntN(1500)) * time.Millisecond)
				first.setUp("drover backup --verify " + place)
			}
			stopWork()
			must(t, e.ch.Close())
			e.restoreInto(second, place)

			if want, got := first.lastingDefinitions(), second.lastingDefinitions(); !slices.Equal(got, want) {
				t.Errorf("the definitions are\n%s\nand not\n%s", strings.Join(got, "\n"), strings.Join(want, "\n"))
			}
			want, got := e.consumeAll(first), e.consumeAll(second)
			for stream, messages := range want {
				if !slices.Equal(got[stream], messages) {
					t.Errorf("%s has\n%s\nand not\n%s", stream, strings.Join(got[stream], "\n"), strings.Join(messages, "\n"))
				}
			}
		})
	}
}

// restoreInto may begin with one queue, kills the command and the node a few times, and repeats the restore once it has succeeded.
func (e *estate) restoreInto(s *scene, place string) {
	if e.IntN(2) == 0 {
		out, _ := s.shell(fmt.Sprintf("drover restore %s --queue %s", place, e.queues[e.IntN(len(e.queues))])).CombinedOutput()
		s.t.Logf("one queue first: %s", out)
	}
	for range e.IntN(4) {
		cmd := s.shell("exec drover restore --max-rate 1MB " + place)
		must(s.t, cmd.Start())
		time.Sleep(time.Duration(e.IntN(1+e.IntN(3000))) * time.Millisecond)
		kill(cmd)
		if n := s.node("n1"); e.IntN(3) == 0 {
			n.Kill()
			must(s.t, n.Start())
			s.awaitWhole(1)
		}
	}
	for range 2 {
		plan, done := s.setUp("drover restore --json --dry-run "+place), s.setUp("drover restore --json "+place)
		if s.t.Logf("%s", done); s.reportOf(string(plan)) != s.reportOf(string(done)) {
			s.t.Errorf("the dry run had said %s", plan)
		}
		time.Sleep(time.Duration(e.IntN(4000)) * time.Millisecond)
	}
	s.awaitNoWarning("restore_unfinished")
}

func kill(cmd *exec.Cmd) {
	_ = cmd.Process.Kill() // It may have ended.
	_ = cmd.Wait()
}

// lastingDefinitions returns each item of an export, but for the queues that expire and the founder, whose hash has its own salt.
func (s *scene) lastingDefinitions() (items []string) {
	var sections map[string]json.RawMessage
	must(s.t, json.Unmarshal(s.setUp("drover definitions export"), &sections))
	for name, section := range sections {
		var list []json.RawMessage
		_ = json.Unmarshal(section, &list) // What is no list only describes the file.
		for _, item := range list {
			if text := strings.Join(strings.Fields(string(item)), ""); !strings.Contains(text, "x-expires") && !strings.Contains(text, `"name":"lab"`) {
				items = append(items, name+" "+text)
			}
		}
	}
	slices.Sort(items)
	return items
}

// consumeAll finishes the jobs, and empties every sink. It describes the messages of each stream and priority, in order.
func (e *estate) consumeAll(s *scene) map[string][]string {
	defer e.workOn(s, 0)()
	got, ch := map[string][]string{}, s.channel()
	deliveries := map[string]<-chan amqp.Delivery{}
	for sink := range e.expected {
		var err error
		deliveries[sink], err = ch.Consume(sink, "", true, false, false, false, nil)
		must(s.t, err)
	}
	for sink, count := range e.expected {
		for n := range count {
			select {
			case d := <-deliveries[sink]:
				stream := fmt.Sprintf("stream %s of priority %d in %s", d.Type, d.Priority, sink)
				got[stream] = append(got[stream], fmt.Sprintf("%s %q %q %d bytes, key %v, died in %v", d.MessageId, d.Exchange, d.RoutingKey, len(d.Body), d.Headers["key"], d.Headers["x-last-death-queue"]))
			case <-time.After(patience):
				s.t.Fatalf("%s delivered %d of %d messages in %s: %v", sink, n, count, s.Dir, got)
			}
		}
	}
	s.eventually("all queues are empty", func() bool {
		return s.reportOf(string(s.setUp("drover backup --json "+filepath.Join(s.Dir, "rest")))).Messages == 0
	})
	must(s.t, ch.Close())
	for sink, rest := range deliveries {
		for d := range rest {
			s.t.Errorf("%s has a further message, %s of stream %s", sink, d.MessageId, d.Type)
		}
	}
	return got
}
