package abuse

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"

	amqp "github.com/rabbitmq/amqp091-go"
)

// These acts need only the tag "policymaker", for the attacker's own vhost.

func (a *Attacker) becomePolicymaker(ctx context.Context) error {
	return a.stage.put(ctx, "/api/users/"+a.name, `{"tags": ["policymaker"]}`)
}

// ask makes a request as the attacker.
func (a *Attacker) ask(ctx context.Context, method, path, body string) error {
	_, err := a.stage.requestAs(ctx, a.name, method, path, body)
	return err
}

func (a *Attacker) putPolicy(ctx context.Context, name, pattern, definition string) error {
	return a.ask(ctx, http.MethodPut, "/api/policies/"+a.name+"/"+name, fmt.Sprintf(`{"pattern": %q, "definition": %s}`, pattern, definition))
}

// wantBadRequest returns an error unless err is an HTTP 400 with these words.
func wantBadRequest(err error, words string) error {
	if err == nil || !strings.Contains(err.Error(), "400 Bad Request") || !strings.Contains(err.Error(), words) {
		return fmt.Errorf("got %.300v, want 400 with %q", err, words)
	}
	return nil
}

const anyDefinition = `{"max-length": 1}`

// costlyToParse is a pattern of one instruction. To parse it, each range is case-folded rune by rune.
func costlyToParse(ctx context.Context, a *Attacker) error {
	if err := a.becomePolicymaker(ctx); err != nil {
		return err
	}
	pattern := "(?i)[" + strings.Repeat("B-𞥂", 1300) + "]"
	return wantBadRequest(a.putPolicy(ctx, "p", pattern, anyDefinition), "too complex")
}

// costlyToMatch sets costly policies while they have nothing to match, adds long names,
// and then has all of them matched again by a change to a cheap policy.
func costlyToMatch(ctx context.Context, a *Attacker) error {
	const pattern = "(?:x?){600}[yz]"
	c, err := a.connect(0)
	if err := errors.Join(err, a.becomePolicymaker(ctx), a.putPolicy(ctx, "costly", pattern, anyDefinition)); err != nil {
		return err
	}
	second := a.putPolicy(ctx, "second", pattern, anyDefinition)
	for i := 0; i < 2000 && err == nil; i++ {
		err = c.ExchangeDeclare(fmt.Sprint(strings.Repeat("x", 250), i), "direct", true, false, false, false, nil)
	}
	_ = a.putPolicy(ctx, "cheap", "", anyDefinition) // It may be one too many.
	return errors.Join(wantBadRequest(second, "too costly"), wantRefusal(err, amqp.PreconditionFailed, "too costly"))
}

// policyListing lists queues to which a large policy applies. Each has the definition in its document.
func policyListing(ctx context.Context, a *Attacker) error {
	padded := func(tables int) string { return `{"ha-pad": [` + strings.Repeat(`{"":null},`, tables) + `null]}` }
	err := errors.Join(a.becomePolicymaker(ctx), a.putPolicy(ctx, "p", "", padded(8)))
	tooLarge := a.putPolicy(ctx, "p", "", padded(570))
	if err := errors.Join(err, a.fanOut("all", a.scaled(a.scaled(3000)), nil)); err != nil {
		return err
	}
	a.flood(ctx, 2, func(ctx context.Context, _ int) {
		for ctx.Err() == nil {
			_ = a.ask(ctx, http.MethodGet, "/api/queues?columns=name", "")
		}
	})
	return wantBadRequest(tooLarge, "too large")
}
