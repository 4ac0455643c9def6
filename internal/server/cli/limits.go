package cli

import (
	"maps"
	"math"
	"net/http"
	"slices"
	"strconv"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/server/admin/rabbit"
)

func limits() *cobra.Command {
	set := &cobra.Command{
		Use: "set LIMIT VALUE (--vhost VHOST | --user USER)", Short: "Set a limit", Args: exactly("LIMIT", "VALUE"),
		Long: `Set a limit, which counts over the whole cluster. What already exists stays.
A vhost can have max-connections, max-channels, max-queues and max-stored-bytes (such as 10GiB).
A user can have max-connections and max-channels.`,
	}
	remove := &cobra.Command{Use: "clear LIMIT (--vhost VHOST | --user USER)", Short: "Remove a limit", Args: exactly("LIMIT")}
	var tenant meta.Tenant
	for _, cmd := range []*cobra.Command{set, remove} {
		cmd.Flags().StringVar(&tenant.VHost, "vhost", "", "the `VHOST` that it applies to")
		cmd.Flags().StringVar(&tenant.User, "user", "", "the `USER` that it applies to")
		_ = cmd.Flags().SetAnnotation("vhost", typedOnly, nil)
		_ = cmd.Flags().SetAnnotation("user", typedOnly, nil)
	}
	return parent("limit", "List, set or clear the limits of vhosts and users",
		operate(&cobra.Command{Use: "list", Short: "List limits", Args: cobra.NoArgs}, listLimits),
		operate(set, func(o *operator, args []string) error {
			path, err := limitPath(tenant, args[0])
			if err != nil {
				return err
			}
			value, err := parseLimit(meta.LimitKind(args[0]), args[1])
			if err != nil {
				return err
			}
			return o.edit(http.MethodPut, path, map[string]int64{"value": value}, "The %s of %v is %s.", args[0], tenant, args[1])
		}),
		operate(remove, func(o *operator, args []string) error {
			path, err := limitPath(tenant, args[0])
			if err != nil {
				return err
			}
			return o.edit(http.MethodDelete, path, nil, "There is no %s for %v now.", args[0], tenant)
		}),
	)
}

func limitPath(t meta.Tenant, kind string) (string, error) {
	switch {
	case (t.VHost == "") == (t.User == ""):
		return "", exitf(exitUsage, "give either --vhost or --user")
	case t.User != "":
		return apiPath("user-limits", t.User, kind), nil
	}
	return apiPath("vhost-limits", t.VHost, kind), nil
}

func parseLimit(kind meta.LimitKind, text string) (int64, error) {
	if size, err := humanize.ParseBytes(text); kind == meta.MaxStoredBytes && err == nil && size <= math.MaxInt64 {
		return int64(size), nil
	}
	n, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		return 0, exitf(exitUsage, "a limit is a whole number, or for %s a size such as 10GiB; not %q", meta.MaxStoredBytes, text)
	}
	return n, nil
}

func listLimits(o *operator, _ []string) error {
	all := []rabbit.Limits{}
	for _, collection := range []string{"vhost-limits", "user-limits"} {
		var some []rabbit.Limits
		if err := o.get(o.ctx, apiPath(collection), &some); err != nil {
			return err
		}
		all = append(all, some...)
	}
	return o.show(all, func() {
		t := newTable(o.out, "VHOST", "USER", "LIMIT", "VALUE")
		for _, l := range all {
			for _, kind := range slices.Sorted(maps.Keys(l.Value)) {
				t.row(l.VHost, l.User, string(kind), strconv.FormatInt(l.Value[kind], 10))
			}
		}
		t.end()
	})
}
