package cli

import (
	"cmp"
	"encoding/json"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/drover-mq/drover/internal/amqp/policy"
	"github.com/drover-mq/drover/internal/server/admin/rabbit"
)

func vhosts() *cobra.Command {
	return parent("vhost", "List, show, add, change, protect or delete virtual hosts",
		lister("vhosts", []string{"VHOST"}, func(v rabbit.VHost) []any { return []any{v.Name} }),
		operate(&cobra.Command{Use: "show VHOST", Short: "Show a virtual host's defaults, and whether it is protected", Args: exactly("VHOST")},
			func(o *operator, args []string) error {
				var doc json.RawMessage
				var v rabbit.VHost
				if err := o.get(o.ctx, apiPath("vhosts", args[0]), &doc); err != nil {
					return err
				}
				if err := json.Unmarshal(doc, &v); err != nil {
					return err
				}
				return o.show(doc, func() { o.printVHost(v) })
			}),
		operate(&cobra.Command{Use: "add VHOST", Short: "Add a virtual host", Args: exactly("VHOST")},
			func(o *operator, args []string) error {
				return o.edit(http.MethodPut, apiPath("vhosts", args[0]), nil,
					"Saved vhost %q. `drover permission set` lets a user into it.", args[0])
			}),
		setVHost(),
		operate(&cobra.Command{Use: "protect VHOST", Short: "Protect a virtual host from deletion", Args: exactly("VHOST")},
			func(o *operator, args []string) error {
				return o.edit(http.MethodPost, apiPath("vhosts", args[0], "deletion", "protection"), nil, "Vhost %q is protected from deletion.", args[0])
			}),
		operate(&cobra.Command{Use: "unprotect VHOST", Short: "Allow a virtual host to be deleted again", Args: exactly("VHOST")},
			func(o *operator, args []string) error {
				return o.edit(http.MethodDelete, apiPath("vhosts", args[0], "deletion", "protection"), nil, "Vhost %q is not protected from deletion.", args[0])
			}),
		deleteVHost(),
	)
}

func (o *operator) printVHost(v rabbit.VHost) {
	limit, timeout, protected := "none", "none", "no"
	if n := v.DefaultDeliveryLimit; n != nil && *n != policy.None {
		limit = strconv.FormatInt(*n, 10)
	}
	if n := v.DefaultConsumerTimeout; n != nil && *n != policy.None {
		timeout = (time.Duration(*n) * time.Millisecond).String()
	}
	if *cmp.Or(v.Protected, new(false)) {
		protected = "yes"
	}
	o.printf("Default queue type:       %s\nDefault delivery limit:   %s\nDefault consumer timeout: %s\nProtected from deletion:  %s\n",
		printable(v.DefaultQueueType), limit, timeout, protected)
}

func setVHost() *cobra.Command {
	cmd := &cobra.Command{
		Use: "set VHOST", Short: "Change a virtual host's defaults for its queues", Args: exactly("VHOST"),
		Long: `Change a virtual host's defaults for its queues. Those that you do not name stay as they are.
The type is for queues that are declared from now on. The limit and the timeout hold at once, for
every queue whose arguments and policies do not mention them.`,
	}
	queueType := cmd.Flags().String("default-queue-type", "", "the `TYPE` of a queue that is declared without one: classic or quorum")
	limit := cmd.Flags().String("default-delivery-limit", "", "the `NUMBER` of times that a message may be given back to a quorum queue, or none")
	timeout := cmd.Flags().String("default-consumer-timeout", "", "the `DURATION` for which a delivery may stay unacknowledged, such as 30m, or none")
	return operate(cmd, func(o *operator, args []string) error {
		body, err := vhostDefaults(*queueType, *limit, *timeout)
		if err != nil {
			return err
		}
		path := apiPath("vhosts", args[0])
		if err := o.get(o.ctx, path, nil); err != nil { // A PUT would make a vhost of a mistyped name.
			return err
		}
		return o.edit(http.MethodPut, path, body, "Saved the defaults of vhost %q.", args[0])
	})
}

// vhostDefaults turns the flags that were given into the body of a request.
func vhostDefaults(queueType, limit, timeout string) (map[string]any, error) {
	body := map[string]any{}
	if queueType != "" {
		body["default_queue_type"] = queueType
	}
	switch n, err := strconv.ParseInt(limit, 10, 64); {
	case limit == "":
	case limit == "none":
		body["default_delivery_limit"] = policy.None
	case err != nil || n < 0:
		return nil, exitf(exitUsage, "--default-delivery-limit is a whole number or none, not %q", limit)
	default:
		body["default_delivery_limit"] = n
	}
	switch d, err := time.ParseDuration(timeout); {
	case timeout == "":
	case timeout == "none":
		body["default_consumer_timeout"] = policy.None
	case err != nil || d < time.Millisecond:
		return nil, exitf(exitUsage, "--default-consumer-timeout is a duration such as 30m, or none, not %q", timeout)
	default:
		body["default_consumer_timeout"] = d.Milliseconds()
	}
	if len(body) == 0 {
		return nil, exitf(exitUsage, "give --default-queue-type, --default-delivery-limit or --default-consumer-timeout")
	}
	return body, nil
}

func deleteVHost() *cobra.Command {
	remove := &cobra.Command{Use: "delete VHOST", Short: "Delete a virtual host, with its queues and their messages", Args: exactly("VHOST")}
	// This saves deleting a vhost's queues one by one. It is off because their messages are destroyed. Turn it on if nobody needs them. The
	// gain was not measured. See journal/operator-surface.md.
	sure := remove.Flags().Bool("delete-queues", false, "go ahead although it has queues")
	_ = remove.Flags().SetAnnotation("delete-queues", typedOnly, nil)
	return operate(remove, func(o *operator, args []string) error {
		var queues struct{ Total int }
		if err := o.get(o.ctx, "/v1/queues?limit=1&vhost="+url.QueryEscape(args[0]), &queues); err != nil && !refusedWith(err, codeNotFound) {
			return err
		}
		if queues.Total > 0 && !*sure {
			return exitf(exitRefused, "vhost %q has %s, whose messages would be lost. Add --delete-queues if you mean that",
				args[0], count(queues.Total, "queue", "queues"))
		}
		err := o.remove(apiPath("vhosts", args[0]), "Deleted vhost %q.", args[0])
		if refusedWith(err, "precondition_failed") {
			return exitf(exitRefused, "refused: %w", err)
		}
		return err
	})
}
