package abuse

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/test/lab/observe"
)

// guessedNode is where the bystander's newcomers log in too. Passwords are set through another.
const guessedNode = 0

// guessedLoginMax is the 21 s that a login may wait among guesses for its own user, and some time to spare.
const guessedLoginMax = 30 * time.Second

// guessingCrowd has thousands guess a user's password, over AMQP and HTTP, while that user and another log in from the
// same address, for the first time on that node. The other must be quick, and the guessed one must get in after its wait among the guesses.
// If haste is not zero, a guesser over AMQP takes that much silence for a refusal.
func guessingCrowd(haste time.Duration) func(context.Context, *Attacker) error {
	return func(ctx context.Context, a *Attacker) error {
		user := fmt.Sprintf(`{"password": %q, "tags": ["management"]}`, attackerPassword)
		if _, err := requestOf(ctx, a.node(guessedNode+1), "", http.MethodPut, "/api/users/"+a.name, user); err != nil {
			return err
		}
		other, err := a.stage.newAttacker(ctx, a.name+"-neighbour")
		if err != nil {
			return err
		}
		time.Sleep(time.Second) // for the node to hear of them, since to ask would be a login
		overAMQP, overHTTP := a.scaled(2500), a.scaled(1500)
		sound, refused := []*Attacker{a, other}, make([]error, 2)
		a.flood(ctx, len(sound)+overAMQP+overHTTP, func(ctx context.Context, i int) {
			for n := 0; ctx.Err() == nil; n++ {
				switch guess := fmt.Sprint("guess ", i, n); {
				case i < len(sound) && n == 0:
					time.Sleep(a.stage.config.Duration / 10) // The guesses are ahead of it.
				case i < len(sound):
					if err := sound[i].logInAsNeighbour(ctx); refused[i] == nil && ctx.Err() == nil {
						refused[i] = err
					}
					time.Sleep(publishPeriod)
				case i < len(sound)+overAMQP:
					a.guess(guess, haste)
				default:
					_ = a.whoAmI(ctx, guess)
				}
			}
		})
		if a.neighbourLogin > guessedLoginMax {
			refused[0] = errors.Join(refused[0], fmt.Errorf("the guessed user's right password took %v", a.neighbourLogin))
		}
		a.neighbourLogin = other.neighbourLogin
		return errors.Join(refused[0], refused[1], other.leave(ctx))
	}
}

// logInAsNeighbour logs in once over each protocol, with the right password.
func (a *Attacker) logInAsNeighbour(ctx context.Context) error {
	began := time.Now()
	c, amqpErr := a.connect(guessedNode)
	if c.socket != nil {
		c.socket.Close()
	}
	between := time.Now()
	httpErr := a.whoAmI(ctx, attackerPassword)
	a.neighbourLogin = max(a.neighbourLogin, between.Sub(began), time.Since(between))
	if err := errors.Join(amqpErr, httpErr); err != nil {
		return fmt.Errorf("a right password was not accepted: %w", err)
	}
	return nil
}

func (a *Attacker) guess(password string, haste time.Duration) {
	s, err := a.dial(a.node(guessedNode).AMQPAddress())
	if err != nil {
		return
	}
	defer s.Close()
	login := hastyLogin{&amqp.PlainAuth{Username: a.name, Password: password}, s, haste}
	_, _ = amqp.Open(s, amqp.Config{SASL: []amqp.Authentication{login}, Vhost: a.name, Locale: "en_US"})
}

// hastyLogin hangs up soon after it has given its password.
type hastyLogin struct {
	amqp.Authentication
	socket *socket
	haste  time.Duration
}

func (l hastyLogin) Response() string {
	if l.haste > 0 {
		time.AfterFunc(l.haste, func() { l.socket.Close() })
	}
	return l.Authentication.Response()
}

// attackersHTTP makes a new connection for each request.
var attackersHTTP = &http.Client{Transport: &http.Transport{DialContext: fromAttacker.DialContext, DisableKeepAlives: true, TLSClientConfig: observe.AnyCertificate()}}

func (a *Attacker) whoAmI(ctx context.Context, password string) error {
	r, err := http.NewRequestWithContext(ctx, http.MethodGet, a.stage.Scheme("http")+"://"+a.node(guessedNode).HTTPAddress()+"/api/whoami", nil)
	if err != nil {
		return err
	}
	r.SetBasicAuth(a.name, password)
	answer, err := attackersHTTP.Do(r)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	if _, err = io.Copy(io.Discard, answer.Body); err == nil && answer.StatusCode != http.StatusOK {
		err = errors.New(answer.Status)
	}
	return err
}
