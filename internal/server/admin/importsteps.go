package admin

import (
	"errors"
	"net/http"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/server/admin/web"
)

// ImportStepPath serves a command that runs rabbit.Import itself, for a file that would take too much of a node's memory.
const ImportStepPath = "/v1/import/step"

// ImportStepBytesMax bounds a request there.
const ImportStepBytesMax = 8 << 20

// ImportStep is one call of a rabbit.Target.
type ImportStep struct {
	Command      []byte      `cbor:",omitempty"`
	Redeclare    *meta.Queue `cbor:",omitempty"`
	ReadsCatalog bool        `cbor:",omitempty"`
}

// ImportStepAnswer is what that call returns. An import decides by the Refusal's kind how to go on.
type ImportStepAnswer struct {
	Catalog *meta.Definitions
	Result  meta.Result
	Refusal *meta.Error
}

func (s *server) importStep(r *http.Request, step *ImportStep) (answer ImportStepAnswer, err error) {
	switch {
	case step.ReadsCatalog:
		answer.Catalog, err = s.metadata.Definitions(r.Context(), true)
	case step.Redeclare != nil:
		err = s.api.Redeclare(r.Context(), step.Redeclare)
	default:
		cmd := importCommand(step.Command, web.User(r).Name)
		if cmd == nil {
			return answer, web.Errorf(http.StatusBadRequest, "the body is not what an import sends")
		}
		answer.Result, err = s.metadata.Do(r.Context(), cmd)
	}
	if refusal, ok := errors.AsType[*meta.Error](err); ok {
		answer.Refusal, err = refusal, nil
	}
	return answer, err
}

// importCommand returns nil for a command that no import sends. It names the real requester, and drops what only the controller may add.
func importCommand(encoded []byte, by string) meta.Command {
	cmd, _ := meta.DecodeCommand(encoded) // What cannot be decoded is none of these.
	switch c := cmd.(type) {
	case meta.Import:
		return meta.Import{Definitions: c.Definitions, By: by, Ticket: c.Ticket, Holds: c.Holds, PausesLetters: c.PausesLetters, Adopts: c.Adopts}
	case meta.BeginImport:
		c.By = by
		return c
	case meta.CommitImport:
		c.By = by
		return c
	case meta.ReleaseHold:
		c.By = by
		return c
	}
	return nil
}
