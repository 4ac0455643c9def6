package rabbit

import (
	"errors"
	"net/http"
	"slices"
	"strings"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/server/admin/ask"
	"github.com/drover-mq/drover/internal/server/admin/web"
)

// This file decides who may do what. A user's own vhosts are those in which it has a permission, or a scope.

func role(r *http.Request) auth.Role       { return auth.RoleOf(web.User(r).Tags) }
func isAdministrator(r *http.Request) bool { return role(r) == auth.Administrator }
func seesAll(r *http.Request) bool         { return role(r) >= auth.Monitoring }

func (a *API) owns(r *http.Request, vhost string) bool {
	if token := web.User(r).Token; token != nil {
		return token.Admits(vhost) && a.Metadata.Cluster().HasVHost(vhost)
	}
	_, ok := a.Metadata.Cluster().Permission(web.User(r).Name, vhost)
	return ok
}

// Sees reports whether the user may look at a vhost.
func (a *API) Sees(r *http.Request, vhost string) bool { return seesAll(r) || a.owns(r, vhost) }

// ownVHosts is never nil.
func (a *API) ownVHosts(r *http.Request) []string {
	return web.List(slices.DeleteFunc(slices.Clone(a.Metadata.Cluster().VHosts), func(name string) bool { return !a.owns(r, name) }))
}

// notAuthorised has RabbitMQ's status and spelling.
func notAuthorised(reason string) error {
	return &web.Error{Status: http.StatusUnauthorized, Code: "not_authorised", Reason: reason}
}

var errForeignVHost = notAuthorised("User not authorised to access virtual host")

// look is a route that reads, for any user with a role. It refuses a vhost in the path
// that the user may not see. Without one, f must leave out such vhosts itself.
func (a *API) look(path string, f web.Func) web.Route {
	return web.Route{Pattern: "GET " + path, Role: auth.Management, Handler: web.Func(func(r *http.Request) (any, error) {
		if seesAll(r) {
			return f(r)
		}
		return a.inOwnVHost(r, f)
	})}
}

// inOwnVHost runs f for as long as the vhost in the path, if there is one, is the user's own.
func (a *API) inOwnVHost(r *http.Request, f web.Func) (any, error) {
	vhost := part(r, "vhost")
	check := func() error {
		if vhost != "" && !a.owns(r, vhost) {
			return errForeignVHost
		}
		return nil
	}
	if err := check(); err != nil {
		return nil, err
	}
	return f(web.While(r, check))
}

// change is a route for administrators, and for users whose tags pass a test, in their own vhosts.
func (a *API) change(pattern string, allowed func(tags []string) bool, f web.Func) web.Route {
	f = answeringForDeletionBody(pattern, f)
	return web.Route{Pattern: pattern, Role: auth.Management, Handler: web.Func(func(r *http.Request) (any, error) {
		switch {
		case isAdministrator(r):
			return f(r)
		case !allowed(web.User(r).Tags):
			return nil, web.Errorf(http.StatusForbidden, "the tags of user %q do not allow this", by(r))
		}
		return a.inOwnVHost(r, f)
	})}
}

// manage is change for the tag "management". f must apply the user's permissions: see onChannel.
func (a *API) manage(pattern string, f web.Func) web.Route {
	return a.change(pattern, auth.MayManage, f)
}

// onChannel works in the path's vhost as an AMQP client of the user's would, so that the
// same permissions apply. None apply to an administrator.
func (a *API) onChannel(r *http.Request, use func(*ask.Channel) error) error {
	return a.onChannelAs(r, channelUser(r), use)
}

func channelUser(r *http.Request) web.Caller {
	if isAdministrator(r) {
		return web.Caller{}
	}
	return web.User(r)
}

func (a *API) onChannelAs(r *http.Request, user web.Caller, use func(*ask.Channel) error) error {
	ch, err := a.openChannel(r, user)
	if err != nil {
		return err
	}
	defer ch.Close()
	return forHTTP(use(ch))
}

func (a *API) openChannel(r *http.Request, user web.Caller) (*ask.Channel, error) {
	vhost, err := a.vhost(r)
	if err != nil {
		return nil, err
	}
	if name := part(r, "name"); strings.ContainsAny(name, "\r\n") { // The channel would drop those, and act on another queue.
		return nil, badRequest("the name %q has a line end", name)
	}
	ch, err := a.Broker.Open(r.Context(), user, vhost)
	return ch, forHTTP(err)
}

// forHTTP gives a broker's refusal its status.
func forHTTP(err error) error {
	refusal, refused := errors.AsType[*amqp.Error](err)
	if !refused {
		return err
	}
	switch refusal.Code {
	case amqp.NotFound:
		return web.Errorf(http.StatusNotFound, "%s", refusal.Text)
	case amqp.AccessRefused, amqp.NotAllowed:
		return notAuthorised(refusal.Text)
	case amqp.InternalError:
		return web.Errorf(http.StatusServiceUnavailable, "%s", refusal.Text)
	}
	bad := web.Errorf(http.StatusBadRequest, "%s", refusal.Text)
	bad.Limit = refusal.Limit
	return bad
}
