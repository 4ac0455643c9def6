package rabbit

import (
	"cmp"
	"net/http"
	"regexp"
	"strings"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/server/admin/web"
)

// This file serves HTTP's conditional requests. `If-None-Match: *` adds only what does not exist yet, and
// `If-Match` changes only what still has the ETag that a GET gave. RabbitMQ's tools send neither.

var (
	entityTag = regexp.MustCompile(`^"[\w-]{24}"$`)
	// The routes of settings and deletions take both conditions. A declaration never replaces anything, so it takes only If-None-Match.
	settingRoute     = regexp.MustCompile(`^(PUT|DELETE) /api/(users|permissions|policies|operator-policies)/`)
	deletionRoute    = regexp.MustCompile(`^DELETE /api/(vhosts|queues|exchanges)/{vhost}(/{name}(/contents)?)?$`)
	declarationRoute = regexp.MustCompile(`^PUT /api/(vhosts|queues|exchanges)/`)
)

// conditionOf returns the zero value if the request has no condition.
func conditionOf(r *http.Request) (meta.Expected, error) {
	match, noneMatch := strings.Join(r.Header.Values("If-Match"), ","), strings.Join(r.Header.Values("If-None-Match"), ",")
	match = strings.TrimPrefix(match, "W/") // A proxy that compresses answers marks their ETags as weak.
	switch {
	case r.Header["If-Match"] == nil && r.Header["If-None-Match"] == nil:
		return "", nil
	case match == "" && noneMatch == "*":
		return meta.Absent, nil
	case match == "*" && noneMatch == "":
		return meta.Present, nil
	case entityTag.MatchString(match) && noneMatch == "":
		return meta.Expected(strings.Trim(match, `"`)), nil
	}
	return "", badRequest("give either If-None-Match: *, or If-Match with * or with one ETag of this API, quotes included")
}

// refusingOtherConditions refuses a change whose condition its route would ignore.
func refusingOtherConditions(pattern string, f web.Func) web.Func {
	if strings.HasPrefix(pattern, "GET ") || settingRoute.MatchString(pattern) || deletionRoute.MatchString(pattern) {
		return f
	}
	declares := declarationRoute.MatchString(pattern)
	return func(r *http.Request) (any, error) {
		expected, err := conditionOf(r)
		switch {
		case err != nil:
			return nil, err
		case expected == "":
			return f(r)
		case expected != meta.Absent || !declares:
			return nil, badRequest("%s cannot be made to depend on that condition", pattern)
		}
		answer, err := f(r)
		if err == nil && answer != created(true) {
			return nil, meta.Errorf(meta.Unexpected, "'%s' exists already, and was left as it is", cmp.Or(part(r, "name"), part(r, "vhost")))
		}
		return answer, err
	}
}

// checkFound checks the condition of a deletion against what this node has just read.
func checkFound(r *http.Request, kind, name string, now meta.Expected) error {
	e, err := conditionOf(r)
	if err != nil {
		return err
	}
	return orNil(e.CheckFound(kind+" '"+name+"'", now))
}

// orNil keeps a nil pointer from becoming an error that is not nil.
func orNil(err *meta.Error) error {
	if err == nil {
		return nil
	}
	return err
}

// expectedQueue returns the group of the queue that meets the request's condition, or zero if there is no condition.
func (a *API) expectedQueue(r *http.Request) (ident.Group, error) {
	if e, err := conditionOf(r); err != nil || e == "" {
		return 0, err
	}
	q, err := a.pathQueue(r)
	if err != nil {
		return 0, err
	}
	return q.Record.Group, checkFound(r, "queue", q.Name, q.Record.Fingerprint())
}

// expectedExchange checks the request's condition against x, and returns it.
func (a *API) expectedExchange(r *http.Request, x meta.Exchange) (meta.Expected, error) {
	if err := checkFound(r, "exchange", x.Name, x.Fingerprint()); err != nil {
		return "", err
	}
	return conditionOf(r)
}

// expectedVHost returns the ID of the vhost that meets the request's condition. It is nil if there is no condition.
func (a *API) expectedVHost(r *http.Request) (*uint64, error) {
	if e, err := conditionOf(r); err != nil || e == "" {
		return nil, err
	}
	d, err := a.catalog(r)
	if err != nil {
		return nil, err
	}
	name := part(r, "vhost")
	if err := checkFound(r, "vhost", name, d.FingerprintOf(name)); err != nil {
		return nil, err
	}
	return new(d.VHostIDs[name]), nil
}

// tagged is the answer to the GET of one setting, vhost, queue or exchange.
func tagged(doc any, fingerprint meta.Expected) web.Answer {
	return web.Answer{Status: http.StatusOK, Body: doc, Header: map[string]string{"ETag": `"` + string(fingerprint) + `"`}}
}
