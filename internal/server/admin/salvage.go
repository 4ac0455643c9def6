package admin

import (
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/wreck"
	"github.com/drover-mq/drover/internal/server/admin/web"
	"github.com/drover-mq/drover/internal/server/salvage"
)

// SalvageRequest is the body of POST /v1/salvage.
type SalvageRequest struct {
	Queue QueueName `json:"queue"`
	// Skip leaves out the first few remains.
	Skip int `json:"skip,omitempty"`
	// Accept is the digest of an earlier answer. Without it nothing is changed.
	Accept string `json:"accept,omitempty"`
	// Without names the unheard nodes that are not to be waited for.
	Without []string `json:"without,omitempty"`
}

// Salvage is the document of POST /v1/salvage.
type Salvage struct {
	// Damaged says that some copy has damage, be it lost or not.
	Damaged bool `json:"damaged"`
	// Messages cannot be read on any copy. Nor can Entries of the log, which held an unknown number more.
	Messages int `json:"messages"`
	Entries  int `json:"entries"`
	// Unheard are the nodes that may still have them.
	Unheard []string `json:"unheard"`
	// Remains are the next few of RemainsTotal.
	Remains      []salvage.Remains `json:"remains"`
	RemainsTotal int               `json:"remains_total"`
	Digest       string            `json:"digest"`
	// Accepted says that a step was taken. Another may be needed, for as long as Damaged.
	Accepted bool `json:"accepted"`
}

// Loss says in words what is lost.
func (s Salvage) Loss() string {
	if s.Entries > 0 {
		return fmt.Sprintf("unreadable log entries: %d, with whatever messages they held", s.Entries)
	}
	return fmt.Sprintf("unreadable messages: %d", s.Messages)
}

// remainsBytesMax is when an answer takes no more remains.
const remainsBytesMax = 8 << 20

func (s *server) salvage(r *http.Request) (any, error) {
	var req SalvageRequest
	if err := web.ReadStrict(r, &req); err != nil {
		return nil, err
	}
	q, err := s.queue(r.Context(), req.Queue.VHost, req.Queue.Name)
	if err != nil {
		return nil, err
	}
	ask := func(n ident.Node, question wreck.Question) wreck.Answer {
		return s.local.AskCopy(r.Context(), n, question)
	}
	survey, err := salvage.NewSurvey(ask, q.Record.Group, q.Members)
	if err != nil {
		return nil, tryAgain(err)
	}
	doc := Salvage{
		Damaged: survey.Damaged, Messages: survey.Messages, Entries: len(survey.Entries), Digest: survey.Digest(),
		Unheard: nodeNames(survey.Unheard, s.metadata.Cluster().NodeName), Remains: []salvage.Remains{}, RemainsTotal: len(survey.Pieces),
	}
	if req.Accept == "" {
		return doc, doc.addRemains(survey, req.Skip)
	}
	if req.Accept != doc.Digest {
		return doc, nil
	}
	awaited := func(nodes []ident.Node) string {
		names := nodeNames(nodes, s.metadata.Cluster().NodeName)
		return strings.Join(slices.DeleteFunc(names, func(n string) bool { return slices.Contains(req.Without, n) }), ",")
	}
	if survey.Loses() {
		if names := awaited(survey.Unheard); names != "" {
			return nil, web.Errorf(http.StatusConflict, "the copies on %s are silent or far behind, and may have what the others have lost. "+
				"Start those that are down, which may be all that it takes. To give them up, add --without %[1]s", names)
		}
		if names := awaited(survey.SetAside()); names != "" {
			return nil, web.Errorf(http.StatusConflict, "the copies on %s keep older files that may have what the others have lost, and have not set them aside. "+
				"Their logs say why. Make room on those disks if need be, and try again. To give those files up, add --without %[1]s", names)
		}
		// The record comes first: there must be no loss without one.
		note := meta.Note{By: requester(r), Action: fmt.Sprintf("salvage %s, and give up %s", req.Queue, doc.Loss()), Nodes: doc.Unheard}
		if _, err := s.do(r, note); err != nil {
			return nil, err
		}
	}
	doc.Accepted = true
	return doc, tryAgain(survey.Accept())
}

func (s *Salvage) addRemains(survey *salvage.Survey, skip int) error {
	const overheadBytes = 100
	for i, bytes := max(skip, 0), 0; i < len(survey.Pieces) && bytes < remainsBytesMax; i++ {
		remains, err := survey.Remains(survey.Pieces[i])
		if err != nil {
			return tryAgain(err)
		}
		s.Remains, bytes = append(s.Remains, remains), bytes+overheadBytes
		for _, f := range remains.Fragments {
			bytes += len(f.Data)
		}
	}
	return nil
}

func tryAgain(err error) error {
	if err == nil {
		return nil
	}
	return &web.Error{Status: http.StatusServiceUnavailable, Code: web.CodeTryAgain, Reason: err.Error()}
}
