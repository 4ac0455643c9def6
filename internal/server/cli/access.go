package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/drover-mq/drover/internal/base/text"
	"github.com/drover-mq/drover/internal/server/admin/rabbit"
	"github.com/drover-mq/drover/internal/server/admin/web"
)

// apiPath builds a path under /api/. Names may hold slashes.
func apiPath(parts ...string) string {
	for i, p := range parts {
		// A dot is escaped too, or a vhost named ".." would leave its directory.
		parts[i] = strings.ReplaceAll(url.PathEscape(p), ".", "%2E")
	}
	return "/api/" + strings.Join(parts, "/")
}

// edit makes a change that has no document to show.
func (o *operator) edit(method, path string, body any, format string, args ...any) error {
	header, err := o.callForHeader(o.ctx, method, path, body, nil)
	if err != nil {
		return err
	}
	if warning := header.Get(rabbit.WarningHeader); warning != "" {
		fmt.Fprintf(o.err, "Warning: %s.\n", printable(warning))
	}
	return o.show(struct{}{}, func() { o.printf(format+"\n", args...) })
}

// remove is edit for a deletion, which succeeds also when it is repeated.
func (o *operator) remove(path, format string, args ...any) error {
	return o.unlessGone(o.edit(http.MethodDelete, path, nil, format, args...))
}

// unlessGone passes on any error of a deletion but that its object does not exist.
func (o *operator) unlessGone(err error) error {
	if refusal, ok := errors.AsType[*web.Error](err); ok && refusal.Code == rabbit.CodeNotFound {
		return o.nothingToDelete(refusal.Reason)
	}
	return err
}

func (o *operator) nothingToDelete(why string) error {
	return o.show(struct{}{}, func() { o.printf("Nothing to delete: %s.\n", printable(why)) })
}

// lister makes a "list" command for a collection under /api/.
func lister[T any](collection string, heading []string, row func(T) []any) *cobra.Command {
	return operate(&cobra.Command{Use: "list", Short: "List " + collection, Args: cobra.NoArgs}, func(o *operator, _ []string) error {
		return showList(o, apiPath(collection), heading, row)
	})
}

func permissions() *cobra.Command {
	var p rabbit.Permission
	set := &cobra.Command{Use: "set USER", Short: "Say which queues and exchanges a user may use in a vhost", Args: exactly("USER")}
	set.Flags().StringVar(&p.VHost, "vhost", "/", "the `VHOST`")
	set.Flags().StringVar(&p.Configure, "configure", ".*", "a `REGEXP` for the names that it may declare and delete; empty is none")
	set.Flags().StringVar(&p.Write, "write", ".*", "a `REGEXP` for those that it may publish or bind to")
	set.Flags().StringVar(&p.Read, "read", ".*", "a `REGEXP` for those that it may consume or bind from")
	remove := &cobra.Command{Use: "delete USER", Short: "Shut a user out of a vhost", Args: exactly("USER")}
	remove.Flags().StringVar(&p.VHost, "vhost", "/", "the `VHOST`")
	return parent("permission", "List, set or delete users' permissions",
		lister("permissions", []string{"USER", "VHOST", "CONFIGURE", "WRITE", "READ"},
			func(p rabbit.Permission) []any { return []any{p.User, p.VHost, p.Configure, p.Write, p.Read} }),
		operate(set, func(o *operator, args []string) error {
			return o.edit(http.MethodPut, apiPath("permissions", p.VHost, args[0]), p,
				"In vhost %q, %q may configure %q, write %q and read %q.", p.VHost, args[0], p.Configure, p.Write, p.Read)
		}),
		operate(remove, func(o *operator, args []string) error {
			return o.remove(apiPath("permissions", p.VHost, args[0]), "%q has no access to vhost %q now.", args[0], p.VHost)
		}),
	)
}

// definitionsPatience allows for a file of 250,000 queues.
const definitionsPatience = 30 * time.Minute

func definitions() *cobra.Command {
	var vhost string
	export := &cobra.Command{Use: "export", Short: "Print the definitions, password hashes included", Args: cobra.NoArgs}
	load := &cobra.Command{
		Use:   "import FILE",
		Short: "Add the definitions in a file (- for standard input), and list what was not taken over",
		Long: `Add the definitions in a file that RabbitMQ or Drover exported, and list what was not taken over.
It deletes nothing and is safe to repeat. Users, permissions and policies of the same name are replaced.
With --only-vhost it takes that vhost's part of a whole cluster's file, or all of a file that was exported from one vhost.
It holds each vhost that it changes until it has finished. If it stops, repeat it with the same file, or see "drover definitions release".
It exits with 3 if anything was left out.`,
		Args: exactly("FILE"),
	}
	for _, cmd := range []*cobra.Command{export, load} {
		cmd.Flags().StringVar(&vhost, "only-vhost", "", "only this `VHOST`'s queues, exchanges, bindings and policies")
	}
	return parent("definitions", "Export or import vhosts, users, queues and the rest, in RabbitMQ's format",
		operate(export, func(o *operator, _ []string) error {
			ctx, cancel := context.WithTimeout(o.ctx, definitionsPatience)
			defer cancel()
			var doc json.RawMessage
			if err := o.get(ctx, apiPath("definitions", vhost), &doc); err != nil {
				return err
			}
			var sections map[string]json.RawMessage
			_ = json.Unmarshal(doc, &sections) // printJSON reports that.
			if vhost, effect := rabbit.UnfinishedIn(sections); vhost != "" {
				fmt.Fprintf(o.cmd.ErrOrStderr(), "An import into vhost %q has not finished, so %s. Export again once it has: see `drover status`.\n", vhost, printable(effect))
			}
			return printJSON(o.out, doc)
		}),
		operate(load, func(o *operator, args []string) error {
			file, err := readDefinitions(args[0], o.cmd.InOrStdin())
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(o.ctx, definitionsPatience)
			defer cancel()
			doc, err := o.importFile(ctx, vhost, file)
			if err != nil {
				return err
			}
			err = o.show(doc, func() { o.printImported(doc) })
			if err == nil && len(doc.Skipped) > 0 {
				return exitf(exitRefused, "%s could not be taken over; the rest was", count(len(doc.Skipped), "item", "items"))
			}
			return err
		}),
		releaseHold(),
	)
}

func releaseHold() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "release VHOST",
		Short: "Give up an import that has not finished, and end its hold on a vhost",
		Long: `Give up an import that has not finished, and end its hold on a vhost. It is safer to repeat the import with the same file.
What the import has made stays. Its exchanges then take messages with the bindings that they have, and dead letters without a route are dropped again.
If it had not yet set its policies, they are discarded, and its queues come under those that the vhost has.`,
		Args: exactly("VHOST"),
	}
	return operate(cmd, func(o *operator, args []string) error {
		var doc rabbit.Released
		if err := o.call(o.ctx, http.MethodDelete, apiPath("definitions", args[0], "hold"), nil, &doc); err != nil {
			return err
		}
		return o.show(doc, func() {
			o.printf("No import holds vhost %q now.\n", args[0])
			for _, name := range doc.Opened {
				o.printf("  Exchange %q takes messages, and lacks some of the file's bindings.\n", name)
			}
		})
	})
}

func readDefinitions(path string, r io.Reader) (file json.RawMessage, err error) {
	if path != "-" {
		f, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer f.Close()
		r = f
	}
	content, err := io.ReadAll(r)
	if err == nil {
		content, err = text.Decode(path, content)
	}
	if err != nil {
		return nil, err
	}
	// Unlike a Decoder, this refuses what follows the first document, and does not drop it.
	if err := json.Unmarshal(content, &file); err != nil {
		return nil, fmt.Errorf("%s is not JSON (%w). Make the file with `rabbitmqctl export_definitions FILE`", path, err)
	}
	return file, nil
}

func (o *operator) printImported(doc rabbit.Imported) {
	var read []string
	for _, section := range slices.Sorted(maps.Keys(doc.Read)) {
		read = append(read, section+" "+number(doc.Read[section]))
	}
	o.printf("Read: %s.\n", strings.Join(read, ", "))
	for _, line := range doc.Notes {
		o.printf("Note: %s.\n", printable(line))
	}
	if len(doc.Skipped) == 0 {
		o.printf("Everything was taken over.\n")
		return
	}
	o.printf("Everything was taken over, except:\n")
	for _, line := range doc.Skipped {
		o.printf("  %s\n", printable(line))
	}
}
