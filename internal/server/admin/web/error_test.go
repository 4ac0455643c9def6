package web

import (
	"net/http"
	"testing"

	"github.com/drover-mq/drover/internal/control/meta"
)

func TestAChangeThatIsSavedIsNotTakenForLostMetadata(t *testing.T) {
	if e := AsError(meta.Errorf(meta.Incomplete, "saved")); e.Status != http.StatusServiceUnavailable || e.Code == CodeUnavailable {
		t.Errorf("got %+v", e)
	}
}
