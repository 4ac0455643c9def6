package controller_test

import (
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
)

func TestACopyOfTheMetadataWithAnotherNodesReplicaIDIsErased(t *testing.T) {
	r := newRig(t, 1, 6, 3)
	own := r.byNum[ident.MetaGroup]
	restored := r.hosts[slices.IndexFunc(r.hosts, func(h *host) bool { return !own.on(h) })]
	restored.kill()
	restored.copies[ident.MetaGroup] = own.config.Members[0].Replica
	restored.start()
	r.until("the copy is erased", 10*time.Second, func() bool { return len(restored.copies) == 0 })
}
