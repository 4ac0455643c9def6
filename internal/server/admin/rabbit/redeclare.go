package rabbit

import (
	"context"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/internal/server/admin/web"
)

// redeclareAutoDelete precedes an import, which counts as a declare of the file's auto-delete queues. The metadata cannot answer for one that is about to end
// because its consumer's node has failed, so each that may be must hear that it is in use. If it has ended already, it is made anew.
func (in *importer) redeclareAutoDelete(to Target, file []*meta.Queue) error {
	named := map[meta.Name]bool{}
	for _, q := range file {
		if q.AutoDelete {
			named[meta.Name{VHost: q.VHost, Name: q.Name}] = true
		}
	}
	if len(named) == 0 {
		return nil
	}
	existing, err := to.Catalog()
	if err != nil {
		return err
	}
	for _, q := range existing.Queues {
		if !named[meta.Name{VHost: q.VHost, Name: q.Name}] || q.Exclusive() || !q.AutoDelete {
			continue
		}
		if err := to.Redeclare(q); err != nil {
			in.skip("queue '%s' in vhost '%s' exists, but it and the file's further auto-delete queues may yet end for an earlier consumer: %v", q.Name, q.VHost, err)
			break
		}
	}
	return nil
}

// Redeclare tells an auto-delete queue that it is in use.
func (a *API) Redeclare(ctx context.Context, q *meta.Queue) error {
	if a.Broker.Broker == nil {
		return nil
	}
	ch, err := a.Broker.Open(ctx, web.Caller{}, q.VHost)
	if err != nil {
		return err
	}
	defer ch.Close()
	_, err = declareQueue(ch, broker.QueueDeclare{Name: q.Name, Durable: q.Durable, AutoDelete: q.AutoDelete, Args: q.Args, IgnoresCounts: true})
	return err
}
