package abuse

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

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
// and then has all of them matched again by a change to a cheap policy. All of it must be served.
func costlyToMatch(ctx context.Context, a *Attacker) error {
	running := a.scaled(600) // of 600 optional letters; the names never reach the others
	pattern := fmt.Sprintf("(?:x?){%d}[yz](?:y?){%d}", running, 600-running)
	c, err := a.confirming(0)
	if err := errors.Join(err, a.becomePolicymaker(ctx), a.putPolicy(ctx, "costly", pattern, anyDefinition), a.putPolicy(ctx, "second", pattern, anyDefinition)); err != nil {
		return err
	}
	name := func(i int) string { return fmt.Sprint(strings.Repeat("x", 250), i) }
	for i := 0; i < 2000 && err == nil; i++ {
		err = c.ExchangeDeclare(name(i), "direct", true, false, false, false, nil)
	}
	if err := errors.Join(err, a.fanOut("spare", 1, nil)); err != nil {
		return err
	}
	began := time.Now()
	err = a.putPolicy(ctx, "wide", "", `{"alternate-exchange": "spare"}`) // It ranks last.
	// The matching takes seconds of a processor. If that is 15 s on this machine, docs/internals/bounds.md calls for this answer, and the work must go on.
	isUnfinished := err != nil && strings.Contains(err.Error(), "has not reached all queues yet") && time.Since(began) >= 15*time.Second
	if err != nil && !isUnfinished {
		return err
	}
	return await(ctx, "the last exchange has the cheap policy", func() bool {
		return c.send(ctx, name(999), "", amqp.Publishing{}, 1) == nil && c.depth("q0") > 0
	})
}

// policyStorm fills the catalog with the costliest patterns, and keeps changing policies whose
// patterns are the longest to compile, while names that are costly to match are declared.
func policyStorm(ctx context.Context, a *Attacker) error {
	var names []string
	for i := range 900 {
		names = append(names, fmt.Sprintf("%08x", uint32(i*2654435761)))
	}
	longest := "x|" + strings.Join(names, "-and-some-twenty-letters|")
	err := errors.Join(a.becomePolicymaker(ctx), a.fanOut("all", a.scaled(1000), nil), a.putPolicy(ctx, "long", longest, anyDefinition))
	for i := 0; err == nil; i++ {
		err = a.putPolicy(ctx, fmt.Sprint("costly", i), "(?=[yz](?:x?){600})", anyDefinition)
	}
	if !strings.Contains(err.Error(), "catalog-memory") {
		return err
	}
	a.flood(ctx, 16, func(ctx context.Context, i int) {
		for n := 0; ctx.Err() == nil; n++ {
			if i%2 == 0 {
				_ = a.putPolicy(ctx, "long", longest, fmt.Sprintf(`{"max-length": %d}`, n))
			} else if c, err := a.connect(i); err == nil {
				_, _ = c.QueueDeclare(strings.Repeat("x", 255), true, false, false, false, nil)
				c.socket.Close()
			}
		}
	})
	return nil
}

// costlyPermission has an ordinary topic permission, and publishes with as many long keys as fit a frame.
func costlyPermission(ctx context.Context, a *Attacker) error {
	var keys []any
	for i := range 450 {
		keys = append(keys, fmt.Sprint(strings.Repeat("x", 245), i))
	}
	const allButAudits = `{"exchange": "amq.topic", "read": "", "write": "^(?!secret[.])(?!.*[.]audit$).*"}`
	if err := a.stage.put(ctx, "/api/topic-permissions/"+a.name+"/"+a.name, allButAudits); err != nil {
		return err
	}
	a.flood(ctx, 12, func(_ context.Context, i int) {
		if c, err := a.connect(i); err == nil {
			_ = c.publishForEver("amq.topic", "", false, amqp.Publishing{Headers: amqp.Table{"CC": keys}})
		}
	})
	return nil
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
