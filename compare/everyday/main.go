// Everyday times the small requests that applications make one at a time. It takes
// AMQP URLs, of any brokers, and prints the median of each for each request. Turns
// alternate between the brokers, so that a busy machine slows all alike.
//
//	go run ./compare/everyday amqp://guest:guest@localhost:5672 amqp://guest:guest@localhost:5673
package main

import (
	"fmt"
	"os"
	"slices"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"
)

const (
	turns   = 1000
	replyTo = "amq.rabbitmq.reply-to"
)

// A pattern prepares on a connection, and returns the request to time.
var patterns = []struct {
	name    string
	prepare func(client, server *amqp.Channel) func()
}{
	{"RPC, exclusive queues", func(client, server *amqp.Channel) func() {
		replies := must(client.QueueDeclare("", false, false, true, false, nil)).Name
		return rpc(client, server, replies)
	}},
	{"RPC, auto-delete replies", func(client, server *amqp.Channel) func() {
		return rpc(client, server, must(client.QueueDeclare("", false, true, false, false, nil)).Name)
	}},
	{"RPC, direct reply-to", func(client, server *amqp.Channel) func() { return rpc(client, server, replyTo) }},
	{"a new reply consumer", func(client, _ *amqp.Channel) func() {
		return func() {
			must(client.Consume(replyTo, "replies", true, false, false, false, nil))
			check(client.Cancel("replies", false))
		}
	}},
	{"a new exclusive queue", func(client, server *amqp.Channel) func() { return newQueue(client, server, true) }},
	{"a new non-durable queue", func(client, server *amqp.Channel) func() { return newQueue(client, server, false) }},
	{"passive, temporary", func(client, _ *amqp.Channel) func() {
		name := must(client.QueueDeclare("", false, false, true, false, nil)).Name
		return func() { must(client.QueueDeclarePassive(name, false, false, true, false, nil)) }
	}},
	{"passive, exchange", func(client, _ *amqp.Channel) func() {
		return func() { check(client.ExchangeDeclarePassive("amq.topic", "topic", true, false, false, false, nil)) }
	}},
	{"passive declare", func(client, _ *amqp.Channel) func() {
		name := quorumQueue(client)
		return func() { must(client.QueueDeclarePassive(name, true, false, false, false, nil)) }
	}},
	{"empty get", func(client, _ *amqp.Channel) func() {
		name := quorumQueue(client)
		return func() {
			_, _, err := client.Get(name, false)
			check(err)
		}
	}},
}

func main() {
	for _, p := range patterns {
		var requests []func()
		for _, url := range os.Args[1:] {
			requests = append(requests, p.prepare(must(must(amqp.Dial(url)).Channel()), must(must(amqp.Dial(url)).Channel())))
		}
		times := make([][]time.Duration, len(requests))
		for range turns {
			for i, request := range requests {
				began := time.Now()
				request()
				times[i] = append(times[i], time.Since(began))
			}
		}
		fmt.Printf("%-24s", p.name)
		for _, took := range times {
			slices.Sort(took)
			fmt.Printf("%8.2f ms", took[turns/2].Seconds()*1000)
		}
		fmt.Println()
	}
}

// quorumQueue is led by the first node that it is declared on. To time a client on the
// leader's node and one on another, give the URLs of two nodes of each broker.
func quorumQueue(ch *amqp.Channel) string {
	args := amqp.Table{"x-queue-type": "quorum", "x-queue-leader-locator": "client-local"}
	return must(ch.QueueDeclare("everyday", true, false, false, false, args)).Name
}

// newQueue declares a queue, passes one message through it, and deletes it.
func newQueue(client, server *amqp.Channel, exclusive bool) func() {
	return func() {
		name := must(client.QueueDeclare("", false, false, exclusive, false, nil)).Name
		replies := must(client.Consume(name, "replies", true, false, false, false, nil))
		check(server.Publish("", name, false, false, amqp.Publishing{}))
		<-replies
		check(client.Cancel("replies", false))
		must(client.QueueDelete(name, false, false, false))
	}
}

func rpc(client, server *amqp.Channel, replyQueue string) func() {
	service := must(server.QueueDeclare("", false, false, true, false, nil)).Name
	requests := must(server.Consume(service, "", true, false, false, false, nil))
	replies := must(client.Consume(replyQueue, "", true, false, false, false, nil))
	go func() {
		for r := range requests {
			check(server.Publish("", r.ReplyTo, false, false, amqp.Publishing{Body: r.Body}))
		}
	}()
	return func() {
		check(client.Publish("", service, false, false, amqp.Publishing{ReplyTo: replyQueue, Body: []byte("ping")}))
		<-replies
	}
}

func check(err error) {
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}
