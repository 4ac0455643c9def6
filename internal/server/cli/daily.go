package cli

import (
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/drover-mq/drover/internal/server/admin/rabbit"
)

// showList prints a list from under /api/ as a table.
func showList[T any](o *operator, path string, heading []string, row func(T) []any) error {
	var items []T
	if err := o.get(o.ctx, path, &items); err != nil {
		return err
	}
	return o.show(items, func() {
		t := newTable(o.out, heading...)
		for _, item := range items {
			t.row(row(item)...)
		}
		t.end()
	})
}

func consumers() *cobra.Command {
	cmd := &cobra.Command{Use: "consumers QUEUE", Short: "Show who consumes a queue, on any node", Args: exactly("QUEUE")}
	vhost := cmd.Flags().String("vhost", "/", "the queue's `VHOST`")
	return operate(cmd, func(o *operator, args []string) error {
		// A mistyped name must not read as "nobody".
		if err := o.get(o.ctx, apiPath("queues", *vhost, args[0])+"?columns=name", new(struct{})); err != nil {
			return err
		}
		heading := []string{"TAG", "USER", "NODE", "CONNECTION", "CLIENT", "PREFETCH", "UNACKED"}
		return showList(o, apiPath("consumers", *vhost)+"?queue="+url.QueryEscape(args[0]), heading, func(c rabbit.Consumer) []any {
			return []any{c.Tag, c.Channel.User, c.Channel.Node, c.Channel.ConnectionName, c.Channel.GivenName, c.Prefetch, c.Unacked}
		})
	})
}

func connections() *cobra.Command {
	closeCmd := &cobra.Command{Use: "close CONNECTION | --user USER", Short: "Close a connection, by its name or its client ID, or all of a user's", Args: cobra.MaximumNArgs(1)}
	user := closeCmd.Flags().String("user", "", "close every connection of this `USER`")
	reason := closeCmd.Flags().String("reason", "closed by an operator", "the `TEXT` that the client is told")
	_ = closeCmd.Flags().SetAnnotation("user", typedOnly, nil)
	heading := []string{"CONNECTION", "NODE", "USER", "VHOST", "CLIENT", "STATE", "CHANNELS", "SINCE"}
	return parent("connection", "List or close the AMQP connections of all nodes",
		lister("connections", heading, func(c rabbit.Connection) []any {
			return []any{c.Name, c.Node, c.User, c.VHost, c.GivenName, c.State, c.Channels, time.UnixMilli(c.ConnectedAt).Format(time.DateTime)}
		}),
		operate(closeCmd, func(o *operator, args []string) error {
			query := "?reason=" + url.QueryEscape(*reason)
			switch {
			case (len(args) == 1) == (*user != ""):
				return exitf(exitUsage, "give either a connection's name, in quotes, or --user")
			case *user != "":
				return o.edit(http.MethodDelete, apiPath("connections", "username", *user)+query, nil, "Closed the connections of user %q.", *user)
			}
			name, err := o.findConnection(args[0])
			if err != nil {
				return err
			}
			return o.edit(http.MethodDelete, apiPath("connections", name)+query, nil, "Closed connection %q.", name)
		}),
	)
}

// findConnection takes a connection's name, which is a pair of addresses, or else the client ID or name that its client gave.
func (o *operator) findConnection(given string) (name string, _ error) {
	if strings.Contains(given, " -> ") {
		return given, nil
	}
	var all []rabbit.Connection
	if err := o.get(o.ctx, apiPath("connections")+"?columns=name,user_provided_name", &all); err != nil {
		return "", err
	}
	var names []string
	for _, c := range all {
		if c.GivenName == given {
			names = append(names, c.Name)
		}
	}
	switch len(names) {
	case 0:
		return given, nil // The node words the refusal.
	case 1:
		return names[0], nil
	}
	return "", exitf(exitRefused, "%d connections call themselves %q, so give one of their names: %s", len(names), given, list(names))
}

func purge() *cobra.Command {
	cmd := &cobra.Command{Use: "purge QUEUE", Short: "Drop a queue's ready messages", Args: exactly("QUEUE")}
	vhost := cmd.Flags().String("vhost", "/", "the queue's `VHOST`")
	return operate(cmd, func(o *operator, args []string) error {
		return o.edit(http.MethodDelete, apiPath("queues", *vhost, args[0], "contents"), nil, "Purged queue %q in vhost %q.", args[0], *vhost)
	})
}

func policies() *cobra.Command {
	var p rabbit.Policy
	list := &cobra.Command{Use: "list", Short: "List policies", Args: cobra.NoArgs}
	set := &cobra.Command{
		Use: "set NAME PATTERN DEFINITION", Short: "Give settings to the queues whose names match a regular expression",
		Example: `  drover policy set short '^jobs\.' '{"max-length": 10000}'`, Args: exactly("NAME", "PATTERN", "DEFINITION"),
	}
	remove := &cobra.Command{Use: "delete NAME", Short: "Delete a policy", Args: exactly("NAME")}
	set.Flags().IntVar(&p.Priority, "priority", 0, "of the policies that match, the one with the highest applies")
	set.Flags().StringVar(&p.ApplyTo, "apply-to", "all", "`WHAT` it is for: all, queues, quorum_queues, classic_queues or exchanges")
	for _, cmd := range []*cobra.Command{set, remove} {
		cmd.Flags().StringVar(&p.VHost, "vhost", "/", "the `VHOST`")
	}
	for _, cmd := range []*cobra.Command{list, set, remove} {
		// This selects the policies that a vhost's users cannot override. It is off because most policies are a team's own. Turn it on to cap
		// theirs. The gain was not measured. See journal/policies.md.
		cmd.Flags().BoolVar(&p.Operator, "operator", false, "operator policies, which cap the others")
	}
	path := func(parts ...string) string {
		if p.Operator {
			return apiPath(append([]string{"operator-policies"}, parts...)...)
		}
		return apiPath(append([]string{"policies"}, parts...)...)
	}
	return parent("policy", "List, set or delete policies",
		operate(list, func(o *operator, _ []string) error {
			return showList(o, path(), []string{"VHOST", "POLICY", "PATTERN", "APPLIES TO", "PRIORITY", "DEFINITION"}, func(p rabbit.Policy) []any {
				return []any{p.VHost, p.Name, p.Pattern, p.ApplyTo, p.Priority, jsonText(p.Definition)}
			})
		}),
		operate(set, func(o *operator, args []string) error {
			if err := (jsonFlag{&p.Definition}).Set(args[2]); err != nil {
				return exitf(exitUsage, `the definition must be JSON, like '{"max-length": 10000}': %v`, err)
			}
			p.Pattern = args[1]
			return o.edit(http.MethodPut, path(p.VHost, args[0]), p, "Saved policy %q in vhost %q.", args[0], p.VHost)
		}),
		operate(remove, func(o *operator, args []string) error {
			return o.remove(path(p.VHost, args[0]), "Deleted policy %q in vhost %q.", args[0], p.VHost)
		}),
	)
}
