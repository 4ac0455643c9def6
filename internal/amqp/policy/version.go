package policy

import (
	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/version"
)

// A Declaration is a Queue or an Exchange.
type Declaration interface {
	// Check refuses a declaration that is malformed, or that a cluster of some version cannot honour.
	// The metadata stores its refusals, so under an older version they keep that version's words.
	Check(version.Number) *amqp.Error
}

// CheckForClient is Check, but also says when the refusal will end with an upgrade.
// It refuses the arguments that the active version would ignore, since the client would rely on them.
func CheckForClient(d Declaration, active version.Number) *amqp.Error {
	err := d.Check(active)
	if err != nil && d.Check(version.Supported.Newest) == nil {
		return amqp.Errorf(err.Code, "%s, until an operator runs `drover upgrade finalize`", err.Text)
	}
	if q, isQueue := d.(Queue); err == nil && active < version.Third && isQueue && q.IgnoredBeforeThird() != "" {
		return invalidArgument(q.IgnoredBeforeThird(), q, errAwaitsUpgrade)
	}
	return err
}
