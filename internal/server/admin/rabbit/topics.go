package rabbit

import (
	"net/http"
	"slices"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/server/admin/web"
)

func (a *API) topicRoutes() []web.Route {
	list := a.fromCatalog(func(r *http.Request, d *meta.Definitions) (any, error) { return topicPermissionsIn(r, d), nil })
	return []web.Route{
		web.Admin("GET /api/topic-permissions", list),
		web.Admin("GET /api/vhosts/{vhost}/topic-permissions", list),
		web.Admin("GET /api/users/{name}/topic-permissions", list),
		web.Admin("GET /api/topic-permissions/{vhost}/{name}", a.fromCatalog(func(r *http.Request, d *meta.Definitions) (any, error) {
			if found := topicPermissionsIn(r, d); len(found) > 0 {
				return found, nil
			}
			return nil, notFound("topic permission for user", part(r, "name"))
		})),
		web.Admin("PUT /api/topic-permissions/{vhost}/{name}", a.fromCatalog(a.putTopicPermission)),
		web.Admin("DELETE /api/topic-permissions/{vhost}/{name}", a.deleteTopicPermissions),
		web.Admin("DELETE /api/topic-permissions/{vhost}/{name}/{exchange}", a.deleteTopicPermissions),
	}
}

type topicPermission struct {
	User     string `json:"user" request:"-"`
	VHost    string `json:"vhost" request:"-"`
	Exchange string `json:"exchange"`
	Write    string `json:"write"`
	Read     string `json:"read"`
}

func newTopicPermission(p meta.TopicPermission) topicPermission { return topicPermission(p) }

func topicPermissionsIn(r *http.Request, d *meta.Definitions) []topicPermission {
	inVHost := func(p meta.TopicPermission) bool { return inPathVHost(r, p.VHost) }
	return each(where(slices.Collect(d.Access.TopicPermissions(userInPath(r)...)), inVHost), newTopicPermission)
}

func (a *API) putTopicPermission(r *http.Request, d *meta.Definitions) (any, error) {
	var p topicPermission
	if err := read(r, &p); err != nil {
		return nil, err
	}
	p.User, p.VHost = part(r, "name"), part(r, "vhost")
	existed := slices.ContainsFunc(topicPermissionsIn(r, d), func(o topicPermission) bool { return o.Exchange == p.Exchange })
	return a.put(r, meta.PutTopicPermission{Permission: meta.TopicPermission(p), By: by(r)}, existed)
}

func (a *API) deleteTopicPermissions(r *http.Request) (any, error) {
	cmd := meta.DeleteTopicPermissions{User: part(r, "name"), VHost: part(r, "vhost"), By: by(r)}
	if exchange := part(r, "exchange"); exchange != "" {
		cmd.Exchange = &exchange
	}
	return a.delete(r, cmd)
}
