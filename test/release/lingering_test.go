package release_test

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"testing"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/test/lab/cluster"
)

// In v0.5.0 a temporary queue kept its name until its dead letters had left. This fixture has one for each way in which it did.
const (
	lingeringFixture = "testdata/lingering/v0.5.0.tar.gz"

	// lingering has lost its last consumer, abandoned its owner, and stranding its consumer's node.
	lingering, abandoned, stranding = "lingering", "abandoned", "stranding"

	// Each has rejected so many messages, and its heir has had room for one. The auto-delete ones have then confirmed some jobs.
	rejected, laterJobs = 20, 5
)

var lingeringOf = flag.String("lingering.of", "", "write the fixture of lingering queues with this binary of v0.5.0")

func heirOf(queue string) string { return queue + "-heir" }
func jobsOf(queue string) string { return queue + "-job" }

func TestQueuesThatWaitedToEndInV050LoseNothing(t *testing.T) {
	t.Parallel()
	s := newSite(t, thisBuild, 3)
	s.open(lingeringFixture, 24*time.Hour)
	ch := s.channel(admin, "/")
	for _, queue := range []string{lingering, abandoned, stranding} {
		s.expectEach(ch, heirOf(queue), rejected, func(i int, d amqp.Delivery) expected {
			want := diedOf("rejected", queue)(i)
			want.redelivered = queue == abandoned && d.Redelivered // It did not sync its log, so its letters may be repeats.
			return want
		})
	}

	s.awaitCounts(quarantine, counts{Ready: 2 * laterJobs})
	kept := map[string]int{}
	for range 2 * laterJobs {
		d := s.get(ch, quarantine, 1)
		series, _ := d.Headers["series"].(string)
		if string(d.Body) != string(message(series, kept[series]).Body) {
			t.Errorf("job %d of %s is %.20q", kept[series], series, d.Body)
		}
		kept[series]++
	}
	if !maps.Equal(kept, map[string]int{jobsOf(lingering): laterJobs, jobsOf(stranding): laterJobs}) {
		t.Errorf("the quarantine has %v", kept)
	}

	for _, queue := range []string{lingering, abandoned, stranding} {
		eventually(t, func() error {
			_, err := s.channel(admin, "/").QueueDeclare(queue, true, false, false, false, nil) // The former one would differ.
			return err
		})
	}
	for _, crash := range s.Crashes() {
		t.Error(crash)
	}
}

func TestWriteLingeringFixture(t *testing.T) {
	if *lingeringOf == "" {
		t.Skip("it needs -lingering.of")
	}
	s := newSite(t, *lingeringOf, 3)
	check(t, s.Form(t.Context()))
	file := filepath.Join(s.Dir, "definitions.json")
	check(t, os.WriteFile(file, fmt.Appendf(nil, definitions, roomForLetters, longWait.Milliseconds()), 0o600))
	_, err := cluster.Output(s.Command(t.Context(), s.entrance(), "definitions", "import", file))
	check(t, err)

	ch := s.channel(admin, "/")
	s.rejectIntoFullHeir(ch, lingering)
	check(t, ch.Cancel(lingering, false))
	s.writeJobs(ch, lingering)
	s.awaitCounts(lingering, counts{Ready: laterJobs, Letters: rejected - 1})

	s.rejectIntoFullHeir(ch, stranding)
	s.writeJobs(ch, stranding)
	s.awaitCounts(stranding, counts{Unacked: laterJobs, Letters: rejected - 1})
	s.entrance().Kill()
	check(t, s.entrance().Start())
	s.awaitCounts(stranding, counts{Letters: rejected - 1 + laterJobs})

	owner, err := s.dial(admin, admin, "/")
	check(t, err)
	ch, err = owner.Channel()
	check(t, err)
	s.rejectIntoFullHeir(ch, abandoned)
	check(t, owner.Close())
	s.awaitCounts(abandoned, counts{Letters: rejected - 1})

	s.stopInOrder()
	s.archive(lingeringFixture, notes{}, cluster.Names(s.Nodes())...)
}

// rejectIntoFullHeir declares a temporary queue, and leaves it with a consumer and with letters that wait.
func (s site) rejectIntoFullHeir(ch *amqp.Channel, queue string) {
	t := s.t
	s.declareBound(ch, heirOf(queue), amqp.Table{"x-max-length": 1, "x-overflow": "reject-publish"})
	route := amqp.Table{"x-dead-letter-exchange": "amq.direct", "x-dead-letter-routing-key": heirOf(queue)}
	_, err := ch.QueueDeclare(queue, false, queue != abandoned, queue == abandoned, false, route)
	check(t, err)
	s.writeSeries(s.channel(admin, "/"), "", queue, rejected, func(int, *amqp.Publishing) {})
	deliveries, err := ch.Consume(queue, queue, false, false, false, false, nil)
	check(t, err)
	for range rejected {
		check(t, s.receive(deliveries).Reject(false))
	}
	s.awaitCounts(queue, counts{Letters: rejected - 1})
}

// writeJobs publishes mandatory messages, which depend on their queue.
func (s site) writeJobs(ch *amqp.Channel, queue string) {
	for i := range laterJobs {
		confirm, err := ch.PublishWithDeferredConfirm("", queue, true, false, message(jobsOf(queue), i))
		if check(s.t, err); !confirm.Wait() {
			s.t.Fatalf("a job for %s was nacked", queue)
		}
	}
}
