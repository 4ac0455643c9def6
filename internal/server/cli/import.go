package cli

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"net/http"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/server/admin"
	"github.com/drover-mq/drover/internal/server/admin/rabbit"
	"github.com/drover-mq/drover/internal/server/admin/web"
	"github.com/drover-mq/drover/internal/server/backup"
)

// wholeFileBytesMax is the largest file of definitions that a node is sent whole. Every node has the memory for that.
const wholeFileBytesMax = web.BodyBytesMax

// importFile adds a file's definitions to Drover, or to one vhost of it. It reads a large file itself and sends the parts,
// since a cluster holds far more than one node could read at once.
func (c *client) importFile(ctx context.Context, vhost string, file json.RawMessage) (doc rabbit.Imported, _ error) {
	sendWhole := func() error { return c.call(ctx, http.MethodPost, apiPath("definitions", vhost), file, &doc) }
	if len(file) <= wholeFileBytesMax {
		err := sendWhole()
		return doc, err
	}
	first, err := c.importStep(ctx, admin.ImportStep{})
	if refusedWith(err, web.CodeNotFound) { // It is a node of v0.7.0, before its turn in an upgrade.
		err = sendWhole()
		return doc, err
	}
	if err == nil && vhost != "" {
		err = c.get(ctx, apiPath("vhosts", vhost), nil)
	}
	if err != nil {
		return doc, err
	}
	sections, err := web.Members(file)
	if err == nil {
		doc, err = rabbit.Import(ctx, sections, vhost, rabbit.Target{
			Version: first.Version,
			Catalog: func() (*meta.Definitions, error) {
				answer, err := c.importStep(ctx, admin.ImportStep{ReadsCatalog: true})
				return answer.Catalog, err
			},
			Do: func(cmd meta.Command) (meta.Result, error) { return c.importCommand(ctx, cmd) },
			Redeclare: func(q *meta.Queue) error {
				_, err := c.importStep(ctx, admin.ImportStep{Redeclare: q})
				return err
			},
		})
	}
	if meta.KindOf(err) != 0 {
		return doc, c.judge(web.AsError(err))
	}
	return doc, err
}

// importCommand cuts a command whose items are large.
func (c *client) importCommand(ctx context.Context, cmd meta.Command) (total meta.Result, _ error) {
	encoded, err := meta.EncodeCommand(cmd)
	if err != nil {
		return total, meta.Errorf(meta.Invalid, "%v", err)
	}
	var parts []meta.Import
	if whole, isImport := cmd.(meta.Import); isImport && len(encoded) > admin.ImportStepBytesMax/2 {
		parts = whole.Refine(len(encoded))
	}
	if len(parts) < 2 {
		answer, err := c.importStep(ctx, admin.ImportStep{Command: encoded})
		return answer.Result, err
	}
	var incomplete error
	for _, part := range parts {
		result, err := c.importCommand(ctx, part)
		total.Skipped = append(total.Skipped, result.Skipped...)
		if err != nil && meta.KindOf(err) != meta.Incomplete {
			return total, err
		}
		incomplete = cmp.Or(err, incomplete)
	}
	return total, incomplete
}

func (c *client) importStep(ctx context.Context, step admin.ImportStep) (answer admin.ImportStepAnswer, _ error) {
	ctx, cancel := context.WithTimeout(ctx, catalogPatience)
	defer cancel()
	var body bytes.Buffer
	if err := backup.Encode(&body, step); err != nil {
		return answer, err
	}
	if err := c.postCBOR(ctx, admin.ImportStepPath, body.Bytes(), new(bytes.Buffer), &answer); err != nil || answer.Refusal == nil {
		return answer, err
	}
	return answer, answer.Refusal
}
