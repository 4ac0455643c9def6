package rabbit

import (
	"errors"
	"net/http"
	"slices"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/internal/server/admin/web"
)

// A client takes the 404 of a DELETE to mean that the object is gone. So no declare or bind that was abandoned before may make it afterwards.

// findToDelete calls find. If that finds nothing, it stops whatever is on its way and looks again, since something may just have passed.
func findToDelete[T any](a *API, r *http.Request, find func() (T, error), stops ...meta.Forestall) (T, error) {
	found, err := find()
	if !isMissing(err) {
		return found, err
	}
	for _, cmd := range stops {
		if err := a.forestall(r, cmd); err != nil {
			return found, err
		}
	}
	return find()
}

func isMissing(err error) bool {
	refusal, refused := errors.AsType[*web.Error](err)
	return refused && refusal.Status == http.StatusNotFound || meta.KindOf(err) == meta.NotFound
}

// forestall does nothing if the user could not have deleted the object, or nothing can have its name.
func (a *API) forestall(r *http.Request, cmd meta.Forestall) error {
	names := []string{part(r, "vhost"), cmd.Queue.Name, cmd.Exchange.Name}
	if b := cmd.Binding; b != nil {
		names = append(names, b.Source, b.Destination, b.Key)
	}
	if slices.ContainsFunc(names, func(name string) bool { return len(name) > nameBytesMax }) {
		return nil
	}
	if isAdministrator(r) {
		_, err := a.Metadata.Do(r.Context(), cmd)
		return err
	}
	err := a.perform(r, func(ch *broker.Channel, done func(*amqp.Error)) { ch.Forestall(cmd, done) })
	if refusal, refused := errors.AsType[*web.Error](err); refused && refusal.Status < http.StatusInternalServerError || meta.KindOf(err) == meta.Refused {
		return nil
	}
	return err
}

func pathName(r *http.Request) meta.Name {
	return meta.Name{VHost: part(r, "vhost"), Name: part(r, "name")}
}

// forestallBinds has the command for the binding in the path, unless the path cannot name one. The fence does not tell arguments apart.
func forestallBinds(r *http.Request) []meta.Forestall {
	if pathDestinationType(r) == "" {
		return nil
	}
	key, _ := pathKey(r)
	return []meta.Forestall{{Binding: &meta.Binding{
		VHost: part(r, "vhost"), Source: part(r, "source"), Destination: part(r, "destination"), ToExchange: part(r, "kind") == "e", Key: key,
	}}}
}
