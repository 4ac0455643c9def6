package cli

import (
	"testing"

	"github.com/drover-mq/drover/internal/server/admin/admintest"
)

// Package interop has the migrations themselves.
func TestMigrateExplainsItsFlagsAndHidesPasswords(t *testing.T) {
	sh := newShell(t, admintest.New(t, 3, 1, 0).URL(admintest.Administrator))
	from := " --from amqp://admin:" + admintest.Password + "@127.0.0.1:1"
	source := from + " --from-http http://127.0.0.1:1"
	sh.run("migrate"+from).expect(exitUsage, "--from-http")
	sh.run("migrate --from amqp://rabbit --from-http http://rabbit").expect(exitUsage, "amqp://USER:PASSWORD@HOST")
	sh.run("migrate --to amqp://a:"+admintest.Password+"@n1"+source).expect(exitUsage, "--to should look like amqp://HOST")
	sh.run("migrate --skip ("+source).expect(exitUsage, "--skip")
	sh.run("migrate --window 0"+source).expect(exitUsage, "--window")
	sh.run("migrate"+source).expect(exitError, "the source's API", "no answer from 127.0.0.1:1")
}
