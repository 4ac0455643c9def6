package web

import (
	"context"
	"net/http"

	"github.com/drover-mq/drover/internal/control/meta"
)

// AsSecretHolder marks a request whose sender has proved that it holds the cluster secret. The audit shows it as "(cluster secret)@peer-port".
func AsSecretHolder(r *http.Request) *http.Request {
	r = r.WithContext(context.WithValue(r.Context(), userKey{}, Caller{User: meta.User{Name: "(cluster secret)", Tags: []string{"administrator"}}, HoldsSecret: true}))
	r.RemoteAddr = "peer-port:0"
	return r
}
