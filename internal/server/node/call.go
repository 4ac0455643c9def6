package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/net/transport"
	"github.com/drover-mq/drover/internal/server/admin"
)

// request is a command that cannot rely on a login, because the metadata that
// holds the users is not there, or because a pod sends it. The cluster's secret authorises it instead.
type request struct {
	Init    *meta.User     `json:"init,omitempty"`
	Recover *admin.Consent `json:"recover,omitempty"`
	HTTP    string         `json:"http,omitempty"` // see Tunnel
}

type response struct {
	Bootstrapped bool           `json:"bootstrapped,omitempty"`
	Recovery     admin.Recovery `json:"recovery,omitzero"`
	HTTP         []byte         `json:"http,omitempty"`
	Error        string         `json:"error,omitempty"`
}

// Init bootstraps a cluster at the node with the peer address at, unless that node
// knows of one.
func Init(ctx context.Context, at string, secret []byte, user, password string) (bootstrapped bool, err error) {
	hash, err := auth.HashPassword(password)
	if err != nil {
		return false, err
	}
	r, err := call(ctx, at, secret, request{Init: &meta.User{Name: user, PasswordHash: hash, Tags: []string{"administrator"}}})
	return r.Bootstrapped, err
}

func call(ctx context.Context, at string, secret []byte, req request) (r response, err error) {
	b, err := json.Marshal(req)
	if err != nil {
		return r, err
	}
	if b, err = transport.Call(ctx, at, secret, b); err != nil {
		return r, err
	}
	if err := json.Unmarshal(b, &r); err != nil {
		return r, fmt.Errorf("the node's answer: %w", err)
	}
	if r.Error != "" {
		return r, errors.New(r.Error)
	}
	return r, nil
}

func (n *node) answer(b []byte) []byte {
	r, err := n.perform(b)
	if err != nil {
		r.Error = err.Error()
	}
	b, _ = json.Marshal(r) // It holds nothing that could fail.
	return b
}

func (n *node) perform(b []byte) (r response, err error) {
	var req request
	if json.Unmarshal(b, &req) != nil || req == (request{}) {
		return r, errors.New("the node does not know this request; is it of an older version?")
	}
	select {
	case <-n.started:
	case <-n.alive.Done():
		return r, errStopping
	}
	if req.HTTP != "" {
		r.HTTP, err = n.answerTunnelled(req.HTTP)
		return r, err
	}
	if req.Recover != nil {
		r.Recovery, err = n.recoverMetadata(*req.Recover)
		return r, err
	}
	r.Bootstrapped, err = loop.Await(n.alive, n.loop, func(done func(bool, error)) { n.core.Init(*req.Init, done) })
	if r.Bootstrapped {
		_, err = loop.Await(n.alive, n.loop, func(done func(struct{}, error)) { n.core.AwaitFounders(func() { done(struct{}{}, nil) }) })
	}
	return r, err
}
