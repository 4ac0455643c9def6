package admin

import (
	"net/http"
	"slices"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/server/admin/web"
)

// SetAsideRequest is the body of POST /v1/set-aside/delete.
type SetAsideRequest struct {
	Node  string   `json:"node"`
	Names []string `json:"names"`
}

func (s *server) deleteSetAside(r *http.Request) (any, error) {
	var req SetAsideRequest
	if err := web.ReadStrict(r, &req); err != nil {
		return nil, err
	}
	if req.Node == "" || len(req.Names) == 0 {
		return nil, web.Errorf(http.StatusBadRequest, `give a "node", and the "names" that /v1/status lists for it`)
	}
	status, err := s.metadata.Status(r.Context())
	if err != nil {
		return nil, err
	}
	listed, _ := status.SetAsideOn(req.Node)
	if len(listed) == 0 && !slices.ContainsFunc(status.Nodes, func(n meta.NodeStatus) bool { return n.Name == req.Node }) {
		return nil, web.Errorf(http.StatusNotFound, "there is no node %q", req.Node)
	}
	for _, name := range req.Names {
		if !slices.ContainsFunc(listed, func(a meta.SetAside) bool { return a.Name == name }) {
			return nil, web.Errorf(http.StatusNotFound, "node %q reports no directory %q. `drover set-aside list` shows what there is", req.Node, name)
		}
	}
	return s.do(r, meta.DeleteSetAside{Node: req.Node, Names: req.Names, By: requester(r)})
}

// remove refuses a live node that has set-aside files. A removed node must hold
// no data, and such files are deleted only when an operator names them.
func (s *server) remove(r *http.Request) (any, error) {
	sel, err := s.readSelection(r)
	if err != nil {
		return nil, err
	}
	status, err := s.metadata.Status(r.Context())
	if err != nil {
		return nil, err
	}
	for _, n := range status.Nodes {
		selected := sel.Has(n.Name, n.Site())
		if selected && n.Live && n.SetAsideTotal > 0 {
			return nil, web.Errorf(http.StatusConflict, "node %q still has files that were set aside, which may be the only copy of some messages. "+
				"Move them out of its data directory, or run `drover set-aside delete %[1]s --all`", n.Name)
		}
	}
	return s.do(r, meta.Remove{Selection: sel, By: requester(r)})
}
