package abuse

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"

	amqp "github.com/rabbitmq/amqp091-go"
	"golang.org/x/sync/errgroup"
)

// These acts use the HTTP API, with no more than the tag "policymaker" for the attacker's own vhost.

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
	running := a.scaled(600) // of 600 optional letters; the names never reach the others
	pattern := fmt.Sprintf("(?:x?){%d}[yz](?:y?){%d}", running, 600-running)
	c, err := a.connect(0)
	if err := errors.Join(err, a.becomePolicymaker(ctx), a.putPolicy(ctx, "costly", pattern, anyDefinition)); err != nil {
		return err
	}
	second := a.putPolicy(ctx, "second", pattern, anyDefinition)
	for i := 0; i < 2000 && err == nil; i++ {
		err = c.ExchangeDeclare(fmt.Sprint(strings.Repeat("x", 250), i), "direct", true, false, false, false, nil)
	}
	_ = a.putPolicy(ctx, "wide", "", anyDefinition) // It ranks last, and may be one too many.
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

// consumerListing lists many consumers, whose names grow sixfold in JSON.
func consumerListing(ctx context.Context, a *Attacker) error {
	name := func(i int) string { return fmt.Sprint(strings.Repeat("<", 250), i) }
	var clients errgroup.Group
	for i := range a.scaled(240) {
		clients.Go(func() error {
			c, err := a.connect(i)
			if err == nil {
				_, err = c.QueueDeclare(name(i%20), true, false, false, false, nil)
			}
			for tag := 0; tag < a.scaled(600) && err == nil; tag++ {
				_, err = c.Consume(name(i%20), name(tag), false, false, false, false, nil)
			}
			return err
		})
	}
	if err := errors.Join(clients.Wait(), a.becomePolicymaker(ctx)); err != nil {
		return err
	}
	tooMany := a.ask(ctx, http.MethodGet, "/api/consumers", "")
	oneQueue := a.ask(ctx, http.MethodGet, "/api/queues/"+a.name+"/"+name(0), "")
	a.flood(ctx, 2, func(ctx context.Context, i int) {
		for ctx.Err() == nil {
			_ = a.ask(ctx, http.MethodGet, []string{"/api/consumers", "/api/channels"}[i], "")
		}
	})
	return errors.Join(wantBadRequest(tooMany, "too many"), oneQueue)
}
