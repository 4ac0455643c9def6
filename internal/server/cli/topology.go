package cli

import (
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/server/admin/rabbit"
)

func argumentsFlag(cmd *cobra.Command, args *amqp.Table) {
	cmd.Flags().Var(jsonFlag{args}, "arguments", "its arguments, as `JSON`")
}

func queueCommands() *cobra.Command {
	return parent("queue", "Show, declare or delete a queue", showQueue(), declareQueue(), deleteQueue())
}

func showQueue() *cobra.Command {
	cmd := &cobra.Command{Use: "show QUEUE", Short: "Show a queue's counts, rates, arguments, policy and bindings", Args: exactly("QUEUE")}
	vhost := vhostFlag(cmd)
	return operate(cmd, func(o *operator, args []string) error {
		var q rabbit.Queue
		if err := o.get(o.ctx, apiPath("queues", *vhost, args[0]), &q); err != nil {
			return err
		}
		if o.json {
			return printJSON(o.out, q)
		}
		t := newTable(o.out)
		if q.Lengths == nil {
			t.row("Messages:", "not known until the queue has a leader")
		} else {
			t.row("Messages:", fmt.Sprintf("%s ready, %s unacknowledged, %s", number(q.Ready), number(q.Unacked), size(q.MessageBytes)))
			if q.Dead > 0 {
				t.row("Dead letters:", number(q.Dead)+" wait to be passed on")
			}
			t.row("Oldest:", time.Duration(q.OldestSeconds)*time.Second)
			t.row("Rates:", fmt.Sprintf("%.1f/s in, %.1f/s out", q.Stats.PublishDetails.Rate, q.Stats.DeliverGetDetails.Rate))
			t.row("Consumers:", q.Consumers)
			if w := q.Waiting; w != nil {
				t.row("Waiting retries:", number(int(w.Retries)))
				t.row("Blocked keys:", describeBlockedKeys(w))
			}
			if d := q.Dedup; d != nil {
				t.row("De-duplication:", fmt.Sprintf("%s repeats dropped; %s of at most %s IDs remembered, each for %v",
					number(int(d.DroppedRepeats)), number(int(d.RememberedIDs)), number(int(d.Size)), time.Duration(d.WindowMillis)*time.Millisecond))
			}
		}
		t.row("Copies:", q.Members)
		t.row("Arguments:", jsonText(q.Arguments))
		t.row("Policy:", q.Policy)
		t.row("Operator policy:", q.OperatorPolicy)
		t.row("From policies:", jsonText(q.Definition))
		t.end()
		o.printf("\n")
		return o.showBindings(apiPath("queues", *vhost, args[0], "bindings"))
	})
}

func describeBlockedKeys(w *rabbit.Waiting) string {
	keys, behind := number(int(w.BlockedKeys)), number(int(w.BehindKeys))
	if w.IsLowerBound {
		return fmt.Sprintf("at least %s, with %s to %s messages behind them", keys, behind, number(int(w.BehindKeysAtMost)))
	}
	return fmt.Sprintf("%s, with %s messages behind them", keys, behind)
}

func declareQueue() *cobra.Command {
	cmd := &cobra.Command{
		Use: "declare QUEUE", Short: "Declare a durable queue", Args: exactly("QUEUE"),
		Example: `  drover queue declare orders --arguments '{"x-dead-letter-exchange": "failed"}'`,
	}
	var q struct {
		Arguments amqp.Table `json:"arguments"`
	}
	vhost := vhostFlag(cmd)
	argumentsFlag(cmd, &q.Arguments)
	return operate(cmd, func(o *operator, args []string) error {
		return o.edit(http.MethodPut, apiPath("queues", *vhost, args[0]), q, "Declared queue %q in vhost %q.", args[0], *vhost)
	})
}

func deleteQueue() *cobra.Command {
	cmd := &cobra.Command{Use: "delete QUEUE", Short: "Delete a queue that is empty and has no consumers", Args: exactly("QUEUE")}
	vhost := vhostFlag(cmd)
	// This saves emptying a queue and stopping its consumers first. It is off because the messages are destroyed. Turn it on if nobody needs
	// them. The gain was not measured. See journal/operator-surface.md.
	force := cmd.Flags().Bool("force", false, "go ahead although it has messages or consumers")
	_ = cmd.Flags().SetAnnotation("force", typedOnly, nil)
	return operate(cmd, func(o *operator, args []string) error {
		path := apiPath("queues", *vhost, args[0]) + fmt.Sprintf("?if-empty=%t&if-unused=%[1]t", !*force)
		err := o.remove(path, "Deleted queue %q in vhost %q.", args[0], *vhost)
		if !*force && refusedWith(err, "bad_request") {
			return exitf(exitRefused, "%w. Add --force if you mean that", err)
		}
		return err
	})
}

func exchanges() *cobra.Command {
	var x rabbit.Exchange
	declare := &cobra.Command{Use: "declare EXCHANGE", Short: "Declare an exchange", Args: exactly("EXCHANGE")}
	remove := &cobra.Command{Use: "delete EXCHANGE", Short: "Delete an exchange and its bindings", Args: exactly("EXCHANGE")}
	declareIn, removeIn := vhostFlag(declare), vhostFlag(remove)
	declare.Flags().StringVar(&x.Type, "type", "direct", "its `TYPE`: direct, fanout, topic, headers, x-consistent-hash, x-modulus-hash, x-local-random or x-delayed-message")
	argumentsFlag(declare, &x.Arguments)
	// This lets a delayed exchange be deleted. It is off because the messages that wait in it are destroyed. Turn it on if nobody needs
	// them. See journal/bugs/delayed-exchange-deleted-unasked.md.
	force := remove.Flags().Bool("force", false, "go ahead although it is a delayed exchange, and destroy the messages that wait in it")
	_ = remove.Flags().SetAnnotation("force", typedOnly, nil)
	return parent("exchange", "List, declare or delete exchanges",
		lister("exchanges", []string{"VHOST", "EXCHANGE", "TYPE", "ARGUMENTS"}, func(x rabbit.Exchange) []any {
			return []any{x.VHost, x.Name, x.Type, jsonText(x.Arguments)}
		}),
		operate(declare, func(o *operator, args []string) error {
			return o.edit(http.MethodPut, apiPath("exchanges", *declareIn, args[0]), x, "Declared exchange %q in vhost %q.", args[0], *declareIn)
		}),
		operate(remove, func(o *operator, args []string) error {
			var present rabbit.Exchange
			path := apiPath("exchanges", *removeIn, args[0])
			if err := o.get(o.ctx, path, &present); err != nil && !refusedWith(err, codeNotFound) {
				return err
			}
			if present.Type == routing.Delayed && !*force { // Its count is some seconds old, so a zero there proves nothing.
				return exitf(exitRefused, "exchange %q delays messages, and those that wait in it would be lost. `drover queues` counts them as %q. Add --force if you mean that",
					args[0], rabbit.DelayQueuePrefix+args[0])
			}
			return o.remove(path, "Deleted exchange %q in vhost %q.", args[0], *removeIn)
		}),
	)
}

func bindings() *cobra.Command {
	var b rabbit.Binding
	add := &cobra.Command{Use: "add EXCHANGE QUEUE", Short: "Bind a queue to an exchange", Args: exactly("EXCHANGE", "QUEUE")}
	remove := &cobra.Command{Use: "delete EXCHANGE QUEUE", Short: "Delete the binding that has this key and these arguments", Args: exactly("EXCHANGE", "QUEUE")}
	for _, cmd := range []*cobra.Command{add, remove} {
		cmd.Flags().StringVar(&b.VHost, "vhost", "/", "the `VHOST`")
		cmd.Flags().StringVar(&b.RoutingKey, "key", "", "the routing `KEY`")
		argumentsFlag(cmd, &b.Arguments)
	}
	path := func(args []string, rest ...string) string {
		return apiPath(append([]string{"bindings", b.VHost, "e", args[0], "q", args[1]}, rest...)...)
	}
	return parent("binding", "List, add or delete bindings",
		operate(&cobra.Command{Use: "list", Short: "List bindings", Args: cobra.NoArgs}, func(o *operator, _ []string) error {
			return o.showBindings(apiPath("bindings"))
		}),
		operate(add, func(o *operator, args []string) error {
			return o.edit(http.MethodPost, path(args), b, "Bound queue %q to exchange %q.", args[1], args[0])
		}),
		operate(remove, func(o *operator, args []string) error {
			var found []rabbit.Binding
			if err := o.get(o.ctx, path(args), &found); err != nil {
				return o.unlessGone(err)
			}
			i := slices.IndexFunc(found, func(f rabbit.Binding) bool {
				return f.RoutingKey == b.RoutingKey && jsonText(f.Arguments) == jsonText(b.Arguments)
			})
			if i < 0 {
				return o.nothingToDelete(fmt.Sprintf("there is no such binding. `drover queue show %s` lists the queue's", printable(args[1])))
			}
			return o.remove(path(args, found[i].PropertiesKey), "Unbound queue %q from exchange %q.", args[1], args[0])
		}),
	)
}

func (o *operator) showBindings(path string) error {
	return showList(o, path, []string{"VHOST", "EXCHANGE", "KEY", "ARGUMENTS", "TO", "DESTINATION"}, func(b rabbit.Binding) []any {
		return []any{b.VHost, b.Source, b.RoutingKey, jsonText(b.Arguments), b.DestinationType, b.Destination}
	})
}
