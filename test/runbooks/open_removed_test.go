package runbooks

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/test/known"
	"github.com/drover-mq/drover/test/lab/cluster"
)

func TestUpgradeFromThePreviousReleaseLetsARemovedNodeErase(t *testing.T) {
	older, err := filepath.Abs("../../bin/drover-previous") // The process that shows the bug gets no flags.
	must(t, err)
	if _, err := os.Stat(older); err != nil {
		t.Skip("`make upgrade-test` runs this")
	}
	known.Bug(t, "removed-node-of-an-old-release-keeps-its-messages", "the removed node still has the message")
	const body = "a message that must not leave with the disk"
	c, err := cluster.New(cluster.Config{Nodes: 3, Racks: 3, Procs: 2, Binary: older})
	must(t, err)
	t.Cleanup(func() { must(t, c.Close()) })
	must(t, c.Form(t.Context()))
	via, dead := c.Nodes()[0], c.Nodes()[2]
	command := func(args ...string) {
		t.Helper()
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
		defer cancel()
		for out, err := c.Command(ctx, via, args...).CombinedOutput(); err != nil; out, err = c.Command(ctx, via, args...).CombinedOutput() {
			if ctx.Err() != nil {
				t.Fatalf("%v: %v\n%s", args, err, out)
			}
			time.Sleep(time.Second)
		}
	}
	hasMessage := func() bool {
		found, err := dead.Search(body)
		must(t, err)
		return found != ""
	}
	conn, err := amqp.Dial(via.AMQPURL())
	must(t, err)
	ch, err := conn.Channel()
	must(t, err)
	_, err = ch.QueueDeclare("q", true, false, false, false, nil)
	must(t, err)
	must(t, ch.Publish("", "q", false, false, amqp.Publishing{Body: []byte(body)}))
	must(t, conn.Close())
	for deadline := time.Now().Add(time.Minute); !hasMessage(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the message has not reached the node")
		}
	}

	dead.Kill()
	c.Binary = release(t, nextRelease)
	_, err = c.Add(dead.Rack)
	must(t, err)
	command("drain", dead.Name)
	command("remove", dead.Name)
	for _, n := range c.Nodes()[:2] {
		n.Terminate(time.Minute)
		must(t, n.Start())
		must(t, n.AwaitListening(t.Context()))
	}
	command("upgrade", "finalize")

	c.Binary = older
	must(t, dead.Start())
	for deadline := time.Now().Add(20 * time.Second); hasMessage(); time.Sleep(time.Second) {
		if time.Now().After(deadline) {
			t.Fatal("the removed node still has the message")
		}
	}
}
