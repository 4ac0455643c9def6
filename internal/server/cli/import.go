package cli

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"slices"

	"github.com/drover-mq/drover/internal/base/version"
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
	var active version.Number
	if len(file) > wholeFileBytesMax {
		status, err := c.briefStatus(ctx)
		if err != nil {
			return doc, err
		}
		active = status.Version.Active
	}
	if active < version.Seventh { // The file is small, or the node may be of a release that takes no steps.
		err := c.call(ctx, http.MethodPost, apiPath("definitions", vhost), file, &doc)
		return doc, err
	}
	doc, err := c.importInSteps(ctx, vhost, file, active)
	if meta.KindOf(err) != 0 {
		return doc, c.judge(web.AsError(err))
	}
	return doc, err
}

// importInSteps replaces the user as whom it runs last, since every step needs that one's password.
func (c *client) importInSteps(ctx context.Context, vhost string, file json.RawMessage, active version.Number) (rabbit.Imported, error) {
	sections, err := web.Members(file)
	if err == nil && vhost != "" {
		err = c.get(ctx, apiPath("vhosts", vhost), nil)
	}
	if err != nil {
		return rabbit.Imported{}, err
	}
	var own meta.Import
	doc, err := rabbit.Import(ctx, sections, vhost, rabbit.Target{
		Version: active,
		Catalog: func() (*meta.Definitions, error) {
			answer, err := c.importStep(ctx, admin.ImportStep{ReadsCatalog: true})
			return answer.Catalog, err
		},
		Do: func(cmd meta.Command) (meta.Result, error) { return c.importCommand(ctx, c.withoutOwnUser(cmd, &own)) },
		Redeclare: func(q *meta.Queue) error {
			_, err := c.importStep(ctx, admin.ImportStep{Redeclare: q})
			return err
		},
	})
	if err != nil || len(own.Definitions.Users) == 0 {
		return doc, err
	}
	result, err := c.importCommand(ctx, own)
	doc.Skipped = append(doc.Skipped, result.Skipped...)
	return doc, err
}

// withoutOwnUser moves that from one command to another.
func (c *client) withoutOwnUser(cmd meta.Command, to *meta.Import) meta.Command {
	part, isImport := cmd.(meta.Import)
	if !isImport {
		return cmd
	}
	part.Definitions.Users = slices.DeleteFunc(slices.Clone(part.Definitions.Users), func(u meta.User) bool {
		isOwn := c.login != nil && u.Name == c.login.Username()
		if isOwn {
			to.Definitions.Users = []meta.User{u}
		}
		return isOwn
	})
	return part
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
