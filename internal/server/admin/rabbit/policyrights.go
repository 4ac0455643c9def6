package rabbit

import (
	"cmp"
	"net/http"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/internal/server/admin/ask"
	"github.com/drover-mq/drover/internal/server/admin/web"
)

// A policymaker may do by a policy what it could do by arguments, to every name that the pattern can ever match.

// permit refuses a change that is beyond the user's permissions. next is nil for a deletion. It returns the
// command's condition, which keeps the change from replacing another policy than the one that was judged.
func (ps policies) permit(r *http.Request, next *meta.Policy) (meta.Expected, error) {
	expected, err := conditionOf(r)
	if err != nil || isAdministrator(r) {
		return expected, err
	}
	permission := ps.api.permission(r)
	if next != nil {
		if err := ps.permitNew(r, permission, *next); err != nil {
			return "", err
		}
	}
	if permission.AllowsAll(auth.Configure) {
		return expected, nil
	}
	present, err := first(ps.each(r, []string{part(r, "vhost")}), nil)
	exists, judged := present.Name != "", meta.Absent
	if present.Name, present.VHost = part(r, "name"), part(r, "vhost"); exists {
		judged, err = present.Fingerprint(), mayReach(r, permission, auth.Configure, present)
	}
	return judged, cmp.Or(err, orNil(expected.CheckPolicy(present, exists)))
}

func (ps policies) permitNew(r *http.Request, permission *auth.Permission, p meta.Policy) error {
	if _, err := p.Compile(); err != nil {
		return badRequest("%w", err)
	}
	if err := mayReach(r, permission, auth.Configure, p); err != nil || !broker.PolicyRoutes(p.Definition) {
		return err
	}
	if err := mayReach(r, permission, auth.Read, p); err != nil {
		return err
	}
	return ps.api.onChannel(r, func(c *ask.Channel) error {
		return c.Do(func(ch *broker.Channel, done func(*amqp.Error)) { ch.CheckPolicyRoutes(p.Definition, done) })
	})
}

func mayReach(r *http.Request, permission *auth.Permission, a auth.Access, p meta.Policy) error {
	if permission.Covers(a, p.Pattern) {
		return nil
	}
	return notAuthorised("the pattern of policy '" + p.Name + "' may match names to which user '" + by(r) + "' has no " + a.String() + " access")
}

// permission is the user's in the path's vhost, or nil.
func (a *API) permission(r *http.Request) *auth.Permission {
	if token := web.User(r).Token; token != nil {
		return token.Permission(part(r, "vhost"))
	}
	record, _ := a.Metadata.Cluster().Permission(by(r), part(r, "vhost"))
	permission, _ := auth.Compile(record.Configure, record.Write, record.Read)
	return permission
}
