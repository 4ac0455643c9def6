package web

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/net/strangers"
)

// ErrNotInitialised is the answer of a node that knows of no cluster.
var ErrNotInitialised = &Error{Status: http.StatusServiceUnavailable, Code: CodeNotInitialised,
	Reason: "this node has not joined a cluster yet. If the cluster is new, run `drover init`; " +
		"otherwise check the node's --join and --secret-file, and that a majority of the metadata voters is up"}

// NotJoined says why a node knows no users, given what its disk remembers.
func NotJoined(remembered *meta.Cluster) *Error {
	if remembered == nil {
		return ErrNotInitialised
	}
	var voters []string
	for _, id := range remembered.Voters {
		voters = append(voters, remembered.NodeName(id))
	}
	return Errorf(http.StatusServiceUnavailable, "this node has not reached the metadata leader since it started. "+
		"A majority of the metadata voters (%s) must be running", strings.Join(voters, ", "))
}

// Gate checks logins against the node's own copy of the users, so it keeps
// working while the metadata has no majority.
type Gate struct {
	Cluster func() *meta.Cluster
	// CatchUp, unless it is nil, returns once Cluster is current.
	CatchUp func(context.Context)
	// MayLackRevocation, unless it is nil, says that CatchUp must be called before a login is accepted.
	MayLackRevocation func() bool
	Verifier          *auth.Verifier
	Turns             *Turns
}

type userKey struct{}

// A Caller has logged in. If it did so with a Token, it has no record in the metadata: only the Name
// and Tags of its User are set, and its permissions are the token's.
type Caller struct {
	meta.User
	Token *auth.Token
	// HoldsSecret says that the cluster secret was its login. It has no record either.
	HoldsSecret bool
}

// User returns who made a request that has passed a Gate.
func User(r *http.Request) Caller {
	user, _ := r.Context().Value(userKey{}).(Caller)
	return user
}

// realmOf gives RabbitMQ's API its usual realm, since some of its tools send their password to no other.
func realmOf(r *http.Request) string {
	if strings.HasPrefix(r.URL.Path, "/api/") {
		return "RabbitMQ Management"
	}
	return "Drover"
}

// Require lets through only users who have at least the given role.
func (g Gate) Require(role auth.Role, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		user, err := g.loginByCurrentUsers(r, role)
		if err != nil {
			// The console asks for the login itself, and sends this header so that the browser does not.
			if err.Status == http.StatusUnauthorized && r.Header.Get("X-Requested-With") == "" {
				w.Header().Set("WWW-Authenticate", `Basic realm="`+realmOf(r)+`", charset="UTF-8"`)
			}
			Fail(w, err)
			return
		}
		served := false
		g.Turns.run(r.Context(), user.Name, func() {
			served = true
			visitorOf(r).asUser(func() { g.serve(w, r, user, next) })
		})
		if !served { // A client that has closed only its own half still reads, and would take no answer for a 200.
			Fail(w, r.Context().Err())
		}
	})
}

// serve runs a request that has its turn. The login may be old by now, and older still when the body has come.
func (g Gate) serve(w http.ResponseWriter, r *http.Request, user Caller, next http.Handler) {
	asked, release := lingering(r)
	defer release()
	asked = While(asked, func() error { return g.checkRights(user) })
	asked = asked.WithContext(context.WithValue(asked.Context(), userKey{}, user))
	proven := user.PasswordHash
	logInAgain := func() error {
		if now, exists := g.Cluster().Current(user.User); user.Token == nil && exists && now.PasswordHash != proven {
			again, err := g.login(r, auth.None)
			if err != nil {
				return err
			}
			proven = again.PasswordHash
		}
		return g.checkRights(user)
	}
	if err := logInAgain(); err != nil {
		Fail(w, err)
		return
	}
	asked.Body = checkedBody{r.Body, logInAgain}
	next.ServeHTTP(w, asked)
}

// checkRights refuses a user who has been deleted or has lost a tag since its login, or whose token has expired.
func (g Gate) checkRights(user Caller) error {
	if user.Token != nil {
		if err := user.Token.Lapsed(time.Now()); err != nil {
			return Errorf(http.StatusUnauthorized, "%v", err)
		}
		return nil
	}
	now, exists := g.Cluster().Current(user.User)
	if keptAll := now.HasTags(user.Tags) || auth.RoleOf(now.Tags) == auth.Administrator; !exists || !keptAll {
		return Errorf(http.StatusUnauthorized, "user %q was deleted or lost a tag during the request", user.Name)
	}
	return nil
}

// loginByCurrentUsers asks the metadata before it refuses a user. It tries again only if that user has changed, so nobody gets a second guess.
func (g Gate) loginByCurrentUsers(r *http.Request, role auth.Role) (Caller, *Error) {
	if g.MayLackRevocation != nil && g.MayLackRevocation() {
		if g.CatchUp(r.Context()); r.Context().Err() != nil {
			return Caller{}, AsError(r.Context().Err())
		}
	}
	before := g.Cluster()
	user, err := g.login(r, role)
	name, _, isNamed := r.BasicAuth()
	if err == nil || !isNamed || before == nil || g.CatchUp == nil {
		return user, err
	}
	g.CatchUp(r.Context())
	was, _ := before.User(name)
	if now, _ := g.Cluster().User(name); now.PasswordHash != was.PasswordHash || !slices.Equal(now.Tags, was.Tags) {
		return g.login(r, role)
	}
	return user, err
}

func (g Gate) login(r *http.Request, role auth.Role) (Caller, *Error) {
	cluster := g.Cluster()
	if cluster == nil {
		return Caller{}, NotJoined(cluster)
	}
	if !cluster.CanCheckLogins() { // Users are not kept on disk, where they could be out of date.
		return Caller{}, Errorf(http.StatusServiceUnavailable, "this node cannot check logins: it has not heard from the metadata since it started, or is still fetching the users")
	}
	user, err := g.identify(r)
	if err != nil {
		return Caller{}, err
	}
	if auth.RoleOf(user.Tags) < role {
		need := `"administrator"`
		switch role {
		case auth.Management:
			need = `"management", "monitoring" or "administrator"`
		case auth.Monitoring:
			need = `"monitoring" or "administrator"`
		}
		return Caller{}, Errorf(http.StatusForbidden, "user %q may not do this: it takes the tag %s", user.Name, need)
	}
	return user, nil
}

func (g Gate) identify(r *http.Request) (Caller, *Error) {
	if token, found := g.tokenOf(r); found {
		return g.checkToken(r, token)
	}
	name, password, ok := r.BasicAuth()
	if !ok {
		return Caller{}, Errorf(http.StatusUnauthorized, "a login is needed")
	}
	from := strangers.Origin(r.RemoteAddr)
	if name == "guest" && !local(r) {
		g.Verifier.NoteFailure(from, name)
		return Caller{}, Errorf(http.StatusUnauthorized, "guest may log in only at localhost, from the same machine")
	}
	var user meta.User
	err := g.Verifier.Verify(r.Context(), from, name, password, func() string {
		user, _ = g.Cluster().User(name)
		return user.PasswordHash
	})
	if errors.Is(err, auth.ErrRefused) {
		return Caller{}, Errorf(http.StatusUnauthorized, "%v", err)
	} else if err != nil {
		return Caller{}, AsError(err)
	}
	return Caller{User: user}, nil
}

// local reports whether a request came from this machine and was meant for it.
// The second half stops a web page that has pointed its own domain at 127.0.0.1,
// and remote clients of a reverse proxy that passes the Host on.
func local(r *http.Request) bool { return loopback(r.RemoteAddr) && loopback(r.Host) }

func loopback(hostPort string) bool {
	host, _, err := net.SplitHostPort(hostPort)
	if err != nil {
		host = strings.Trim(hostPort, "[]")
	}
	addr, err := netip.ParseAddr(host)
	return strings.EqualFold(host, "localhost") || err == nil && addr.Unmap().IsLoopback()
}
