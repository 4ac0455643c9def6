package cli

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"

	"github.com/spf13/cobra"

	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/server/admin/rabbit"
)

func users() *cobra.Command {
	return parent("user", "List, add, change or delete users",
		lister("users", []string{"USER", "TAGS"}, func(u rabbit.User) []any { return []any{u.Name, []string(u.Tags)} }),
		userCommand("add USER", "Add a user, unless another has its name", (*operator).addUser),
		userCommand("set USER", "Change a user's password or role, or add the user", (*operator).setUser),
		operate(&cobra.Command{Use: "delete USER", Short: "Delete a user and its permissions", Args: exactly("USER")},
			func(o *operator, args []string) error {
				return o.remove(apiPath("users", args[0]), "Deleted user %q.", args[0])
			}),
	)
}

func userCommand(use, short string, save func(*operator, rabbit.User) error) *cobra.Command {
	cmd := &cobra.Command{Use: use, Short: short, Args: exactly("USER")}
	passwordFile := cmd.Flags().String("password-file", "", "a `FILE` with the password, or - for standard input")
	// This leaves no password to guess or leak. It is off because the user then needs a node with --cert-login or --anonymous-user. Turn it
	// on for such users. The gain was not measured. See journal/clients-own-suites.md.
	noPassword := cmd.Flags().Bool("no-password", false, "give it no password, so that it logs in only by certificate or as the anonymous user")
	_ = cmd.Flags().SetAnnotation("no-password", typedOnly, nil)
	role := cmd.Flags().String("role", "", "its `ROLE` over HTTP: administrator, monitoring (read only), management or policymaker (its own vhosts), or none, which a new user has")
	// DROVER_PASSWORD_FILE is the first administrator's, for `drover init`.
	_ = cmd.Flags().SetAnnotation("password-file", typedOnly, nil)
	return operate(cmd, func(o *operator, args []string) (err error) {
		tags, known := map[string]rabbit.Tags{"": nil, "none": {}, "monitoring": {"monitoring"}, "administrator": {"administrator"},
			"management": {"management"}, "policymaker": {"policymaker"}}[*role]
		if !known {
			return exitf(exitUsage, "--role is administrator, monitoring, management, policymaker or none, not %q", *role)
		}
		user := rabbit.User{Name: args[0], Tags: tags}
		switch {
		case *noPassword && *passwordFile != "":
			return exitf(exitUsage, "give --password-file or --no-password, not both")
		case *noPassword:
			user.PasswordHash = new("")
		case *passwordFile == "" && *role == "":
			return exitf(exitUsage, "give --password-file, --role or both; or --no-password")
		}
		if *passwordFile != "" {
			if user.Password, err = readPassword(*passwordFile, o.cmd.InOrStdin()); err != nil {
				return err
			}
		}
		if err = save(o, user); err == nil && user.Caveat() != "" {
			fmt.Fprintf(o.err, "Warning: %s.\n", user.Caveat())
		}
		return err
	})
}

const savedUser = "Saved user %q. `drover permission set` gives a user access over AMQP."

func (o *operator) setUser(u rabbit.User) error {
	return o.edit(http.MethodPut, apiPath("users", u.Name), u, savedUser, u.Name)
}

// newUser is the body of a request that must not replace a user.
type newUser struct{ rabbit.User }

// addUser succeeds also when it is repeated. It looks first, since a node of the first release ignores a request's condition.
func (o *operator) addUser(u rabbit.User) error {
	var present rabbit.User
	path := apiPath("users", u.Name)
	err := o.get(o.ctx, path, &present)
	if refusedWith(err, rabbit.CodeNotFound) {
		err = o.edit(http.MethodPut, path, newUser{u}, savedUser, u.Name)
		if !refusedWith(err, "precondition_failed") {
			return err
		}
		err = o.get(o.ctx, path, &present)
	}
	if err != nil {
		return err
	}
	if !isAsGiven(present, u) {
		return exitf(exitRefused, "user %q exists already with another password or role, and was left as it is. `drover user set` changes a user", u.Name)
	}
	return o.show(struct{}{}, func() { o.printf("User %q exists already, as given.\n", u.Name) })
}

// isAsGiven compares only what the flags have given.
func isAsGiven(present, given rabbit.User) bool {
	hash := *cmp.Or(present.PasswordHash, new(""))
	return (given.Tags == nil || slices.Equal(given.Tags, present.Tags)) && (given.PasswordHash == nil || *given.PasswordHash == hash) &&
		(given.Password == "" || auth.IsHashOf(present.HashingAlgorithm, hash, given.Password))
}
