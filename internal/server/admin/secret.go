package admin

import (
	"net/http"
	"slices"

	"github.com/drover-mq/drover/internal/server/admin/web"
)

// withSecret are the routes that a pod's hook and `drover scale` need, and one for which no login may be left.
var withSecret = []string{"GET /v1/status", "POST /v1/safe-to-stop", "POST /v1/drain", "POST /v1/remove", "POST /v1/admit", "POST /v1/proceed-without"}

// ForSecretHolders returns the handler for requests that come over the peer port. The cluster secret is their login.
func ForSecretHolders(opts Options) http.Handler {
	s, mux := newServer(opts), http.NewServeMux()
	mux.HandleFunc("GET /readyz", s.ready)
	for _, route := range s.v1() {
		if !slices.Contains(withSecret, route.Pattern) {
			continue
		}
		mux.HandleFunc(route.Pattern, func(w http.ResponseWriter, r *http.Request) {
			if opts.Feed.Cluster() == nil {
				web.Fail(w, web.ErrNotInitialised)
				return
			}
			sameCluster(opts.Feed.Cluster, route.Handler).ServeHTTP(w, web.AsSecretHolder(r))
		})
	}
	return mux
}
