package cli

import (
	"testing"

	"github.com/drover-mq/drover/internal/server/admin/admintest"
)

func TestProceedingWithoutANodeTakesTypedConsent(t *testing.T) {
	c := admintest.New(t, 3, 2, 12)
	sh := newShell(t, c.URL(admintest.Administrator))
	sh.env["DROVER_ACCEPT_RISK"] = "true"
	sh.run("proceed-without").expect(exitUsage)
	sh.run("proceed-without nope --accept-risk").expect(exitError, `no node "nope"`)
	sh.run("proceed-without n2 --accept-risk").expect(0, "No copy is waiting for n2")

	c.SetDown(true, "n2", "n3")
	sh.run("proceed-without n2").expect(exitRefused, "Waiting for n2", "are lost", "Nothing was changed")
	sh.run("proceed-without n2 --accept-risk --url "+c.URL(admintest.Monitor)).expect(exitError, "administrator")
	sh.run("proceed-without n2 --accept-risk").expect(0, "Proceeding without n2", "still wait for n3", "once most of the metadata's voters answer")
}
