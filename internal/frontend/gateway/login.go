package gateway

import (
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"strings"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/net/strangers"
)

// loopbackUser has a well-known password, and so may log in only from this machine.
const loopbackUser = "guest"

// mechanisms lists the ways in which this client may log in. As in RabbitMQ, EXTERNAL is
// offered to a client without a certificate too, so that it can be told what it lacks.
func (c *conn) mechanisms() []string {
	offered := []string{"PLAIN", "AMQPLAIN"}
	if c.server.opts.AnonymousUser != "" {
		offered = append(offered, "ANONYMOUS")
	}
	if c.server.opts.CertificateName != nil && c.info.TLS {
		offered = append(offered, "EXTERNAL")
	}
	return offered
}

// A claim says who a client wants to be.
type claim struct {
	user, password string
	// vouched says that the name comes from a verified certificate or from the node's
	// settings, and not from the client, so that it needs no password.
	vouched bool
}

func (c *conn) logIn(mechanism, response string) error {
	who, err := c.claimOf(mechanism, response)
	if err != nil {
		return err
	}
	if opts := &c.server.opts; opts.MayLackRevocation != nil && opts.MayLackRevocation() {
		if opts.CatchUp(c.ctx); c.ctx.Err() != nil {
			return c.ctx.Err()
		}
	}
	verifier, from := c.server.opts.Verifier, strangers.Origin(c.info.PeerAddr)
	if verifier.IsToken(who.password) {
		return c.logInWithToken(mechanism, who.password)
	}
	if who.user == loopbackUser && !isLoopback(c.sock.RemoteAddr()) {
		verifier.NoteFailure(from, who.user)
		return amqp.Errorf(amqp.AccessRefused, "user '%s' can only connect via localhost", who.user)
	}
	user, err := c.verify(from, who)
	if errors.Is(err, auth.ErrRefused) && c.hasNewRecord(who.user, user) {
		user, err = c.verify(from, who)
	}
	switch {
	case errors.Is(err, auth.ErrRefused) && mechanism == "EXTERNAL":
		return amqp.Errorf(amqp.AccessRefused, "Login was refused using authentication mechanism EXTERNAL: there is no user '%s'", who.user)
	case errors.Is(err, auth.ErrRefused):
		return amqp.Errorf(amqp.AccessRefused, "Login was refused using authentication mechanism %s", mechanism)
	case err == nil:
		c.info.User, c.info.Mechanism = who.user, mechanism
		c.login = login{user: user, vouched: who.vouched}
	}
	return err
}

// verify also returns the record by which it has judged, which is zero if there was none.
func (c *conn) verify(from string, who claim) (user meta.User, err error) {
	opts := &c.server.opts
	if who.vouched {
		err = opts.Verifier.VerifyName(c.ctx, from, who.user, func() (exists bool) {
			user, exists = opts.Cluster().User(who.user)
			return exists
		})
	} else {
		err = opts.Verifier.Verify(c.ctx, from, who.user, who.password, func() string {
			user, _ = opts.Cluster().User(who.user)
			return user.PasswordHash
		})
	}
	return user, err
}

// hasNewRecord asks the metadata. A login is judged again only by another password, so that gives nobody a second guess.
func (c *conn) hasNewRecord(name string, judgedBy meta.User) bool {
	c.server.opts.CatchUp(c.ctx)
	now, _ := c.server.opts.Cluster().User(name)
	return now.Name != judgedBy.Name || now.PasswordHash != judgedBy.PasswordHash
}

// login is the user as it was when the client proved to be that user.
type login struct {
	user    meta.User
	vouched bool
	// token, unless it is nil, was the proof, and there is no user. The broker has the later ones.
	token    *auth.Token
	renewals *renewals
}

// admits reports whether the broker will let the client into a vhost.
func (l login) admits(access *meta.Access, vhost string) bool {
	if l.token != nil {
		return l.token.Admits(vhost) && access.HasVHost(vhost)
	}
	_, permitted := access.Permission(l.user.Name, vhost)
	return permitted
}

// holds reports whether the same proof would still do. The client decides how long the rest of its handshake takes.
func (l login) holds(access *meta.Access) bool {
	if l.token != nil {
		return true // The broker checks it.
	}
	now, exists := access.Current(l.user)
	return exists && (l.vouched || now.PasswordHash == l.user.PasswordHash)
}

// claimOf ignores, as RabbitMQ does, any name of somebody else that the client asks to act as.
func (c *conn) claimOf(mechanism, response string) (claim, error) {
	if offered := c.mechanisms(); !slices.Contains(offered, mechanism) {
		return claim{}, amqp.Errorf(amqp.AccessRefused, "the authentication mechanism is not one of %s", strings.Join(offered, ", "))
	}
	switch mechanism {
	case "PLAIN":
		if parts := strings.SplitN(response, "\x00", 3); len(parts) == 3 {
			return claim{user: parts[1], password: parts[2]}, nil
		}
	case "AMQPLAIN":
		var t amqp.Table
		err := t.UnmarshalBinary([]byte(response))
		user, hasUser := t["LOGIN"].(string)
		password, hasPassword := t["PASSWORD"].(string)
		if err == nil && hasUser && hasPassword {
			return claim{user: user, password: password}, nil
		}
	case "ANONYMOUS":
		return claim{user: c.server.opts.AnonymousUser, vouched: true}, nil
	case "EXTERNAL":
		if user := c.certifiedName(); user != "" {
			return claim{user: user, vouched: true}, nil
		}
		return claim{}, amqp.Errorf(amqp.AccessRefused, "Login was refused using authentication mechanism EXTERNAL: no certificate, or no user's name in it")
	}
	return claim{}, amqp.Errorf(amqp.AccessRefused, "malformed login")
}

// certifiedName is empty unless the client has shown a certificate that was verified, and has a name.
func (c *conn) certifiedName() string {
	secure, ok := c.sock.(*tls.Conn)
	if !ok {
		return ""
	}
	chains := secure.ConnectionState().VerifiedChains
	if len(chains) == 0 {
		return ""
	}
	return c.server.opts.CertificateName(chains[0][0])
}

func isLoopback(addr net.Addr) bool {
	tcp, ok := addr.(*net.TCPAddr)
	return ok && tcp.IP.IsLoopback()
}
