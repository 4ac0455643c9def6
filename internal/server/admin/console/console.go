// Package console is the web console: plain HTML, CSS and JavaScript modules,
// embedded in the binary. It has no build step, fetches nothing from elsewhere,
// and uses only the documented APIs. Its files are the same for everybody and need
// no login. The page asks for one, and sends it with each request to an API.
//
// Clients choose the names of queues, so the scripts never turn text into HTML,
// and the content security policy allows no inline script.
package console

import (
	"embed"
	"net/http"
	"strings"
)

//go:embed static
var files embed.FS

// Handler serves the page at / and its parts under /console/.
func Handler() http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		name, isPart := strings.CutPrefix(r.URL.Path, "/console/")
		if !isPart {
			name = "index.html"
		} else if name == "" {
			http.Redirect(w, r, "..", http.StatusFound)
			return
		}
		// An upgrade must not leave old scripts talking to a new API.
		w.Header().Set("Cache-Control", "no-cache")
		http.ServeFileFS(w, r, files, "static/"+name)
	})
}
