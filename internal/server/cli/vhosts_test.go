package cli

import (
	"testing"

	"github.com/drover-mq/drover/internal/server/admin/admintest"
)

func TestAVHostsDefaultsAndProtection(t *testing.T) {
	sh := newShell(t, admintest.New(t, 3, 1, 0).URL(admintest.Administrator))
	sh.run("vhost set shop --default-delivery-limit 5").expect(exitError, "no vhost 'shop'")
	sh.run("vhost add shop").expect(0)
	sh.run("vhost set shop").expect(exitUsage, "--default-queue-type")
	sh.run("vhost set shop --default-delivery-limit many").expect(exitUsage, "whole number")
	sh.run("vhost set shop --default-consumer-timeout 30").expect(exitUsage, "duration")
	sh.run("vhost set shop --default-queue-type quorum --default-delivery-limit 5 --default-consumer-timeout 90s").expect(0)
	sh.run("vhost protect shop").expect(0)
	sh.run("vhost show shop").expect(0, " quorum\n", " 5\n", " 1m30s\n", " yes\n")
	sh.run("vhost delete shop").expect(exitRefused, "drover vhost unprotect")
	sh.run("vhost set shop --default-consumer-timeout none").expect(0)
	sh.run("vhost unprotect shop").expect(0)
	sh.run("vhost show shop").expect(0, " quorum\n", " 5\n", " none\n", " no\n")
	sh.run("vhost delete shop").expect(0)
	sh.run("definitions import "+file(t, `{"rabbit_version": "4.2.5", "vhosts": [{"name": "shop"}]}`)).expect(0, "Note: vhost 'shop'", "delivery limit of 20")
}
