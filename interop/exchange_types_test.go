package interop

import (
	"fmt"
	"testing"
)

func TestTheExchangesThatChooseOneQueueOutlastADrainAndAKill(t *testing.T) {
	t.Parallel()
	h := startCluster(t, 5)
	c := dial(t, h.node(4).AMQPURL())
	for _, kind := range []string{"x-modulus-hash", "x-local-random"} {
		c.exchange(kind, kind, nil)
		c.bound(kind+" a", kind, "", nil)
		c.bound(kind+" b", kind, "", table{"x-quorum-initial-group-size": 2})
	}
	sendRound := func() {
		for i := range 50 {
			c.send("x-modulus-hash", fmt.Sprint(i), fmt.Sprint(i))
			c.send("x-local-random", "", fmt.Sprint(i))
		}
	}
	sendRound()
	h.drain(t, h.node(0))
	sendRound()
	h.kill(h.node(0))
	sendRound()

	count := func(queue string) (perBody map[string]int, total int) {
		perBody = map[string]int{}
		for body := range c.empty(queue) {
			perBody[body]++
			total++
		}
		return perBody, total
	}
	inA, a := count("x-modulus-hash a")
	_, b := count("x-modulus-hash b")
	wantEqual(t, "the hashed messages", a+b, 150)
	wantEqual(t, "both queues have keys", a > 0 && b > 0, true)
	wantEqual(t, "the messages of the first queue's keys", a, 3*len(inA))
	_, a = count("x-local-random a")
	_, b = count("x-local-random b")
	wantEqual(t, "the random messages", a+b, 150)
}

func TestLocalRandomChoosesTheQueueOnThePublishersNode(t *testing.T) {
	t.Parallel()
	h := startCluster(t, 3)
	var servers []client
	for i := range 2 {
		c, name := dial(t, h.node(i).AMQPURL()), fmt.Sprint("server", i)
		c.exchange("requests", "x-local-random", nil)
		must(t, errorOf(c.QueueDeclare(name, false, false, true, false, nil)))
		must(t, c.QueueBind(name, "", "requests", false, nil))
		must(t, errorOf(c.QueuePurge(name, false))) // It has its copy once it answers.
		servers = append(servers, c)
	}
	for i, c := range servers {
		bodies := []string{"1", "2", "3", "4", "5", "6", "7", "8", "9", "10"}
		c.send("requests", "", bodies...)
		c.expect(fmt.Sprint("server", i), bodies...)
	}
}
