package cli

import (
	"context"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"golang.org/x/oauth2"
	"golang.org/x/oauth2/clientcredentials"

	"github.com/go-jose/go-jose/v4/jwt"

	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/amqp/auth/oauth"
	"github.com/drover-mq/drover/internal/base/disk"
	"github.com/drover-mq/drover/internal/base/pemfile"
	"github.com/drover-mq/drover/internal/base/text"
)

// providerPatience bounds a request to the single sign-on provider.
const providerPatience = 10 * time.Second

// tokenSource returns the token for a client's next request, or "" if it has none.
type tokenSource func(context.Context) (string, error)

// useTokens lets a client log in with the token in a file, or else with its URL's password, or else as `drover login` did.
func (c *client) useTokens(file string) error {
	switch {
	case file != "" && c.login != nil:
		return exitf(exitUsage, "give --token-file or a user in --url, not both")
	case file != "":
		c.token, c.form = tokenIn(file), "--token-file"
	case c.login == nil:
		c.form += ", or run `drover login`"
		if saved, err := c.savedLogin(); err == nil { // Without a home directory nothing can have been saved.
			c.saved, c.token = saved, saved.token
		}
	}
	return nil
}

// tokenIn reads a file for each request, so that another program can renew it. A pipe is read once.
func tokenIn(path string) tokenSource {
	read := func() (string, error) {
		f, err := os.Open(path)
		if err != nil {
			return "", fmt.Errorf("cannot read the --token-file: %w", err)
		}
		defer f.Close()
		saved, err := io.ReadAll(io.LimitReader(f, 4*auth.TokenBytesMax))
		if err == nil {
			saved, err = text.Decode(path, saved)
		}
		if err != nil {
			return "", fmt.Errorf("cannot read the --token-file: %w", err)
		}
		words := strings.Fields(string(saved))
		if len(words) != 1 || len(words[0]) > auth.TokenBytesMax {
			return "", fmt.Errorf("%s should hold one access token of at most %d bytes, and nothing else", path, auth.TokenBytesMax)
		}
		return words[0], nil
	}
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		read = sync.OnceValues(read)
	}
	return func(context.Context) (string, error) { return read() }
}

// session is what `drover login` saves.
type session struct {
	ClientID    string            `json:"client_id"`
	TokenURL    string            `json:"token_endpoint"`
	TokenParams map[string]string `json:"token_params,omitempty"`
	Token       *oauth2.Token     `json:"token"`
}

// refreshed asks for a new token. The library's own refresh cannot send TokenParams, but its other grant takes any.
func (s session) refreshed(ctx context.Context) (*oauth2.Token, error) {
	if s.Token.RefreshToken == "" {
		return nil, errors.New("the provider gave no refresh token")
	}
	params := url.Values{}
	for name, value := range s.TokenParams {
		params.Set(name, value)
	}
	params.Set("grant_type", "refresh_token")
	params.Set("refresh_token", s.Token.RefreshToken)
	return (&clientcredentials.Config{ClientID: s.ClientID, TokenURL: s.TokenURL, AuthStyle: oauth2.AuthStyleInParams, EndpointParams: params}).Token(ctx)
}

// claimedExpiry is the time in a token's claim exp, or zero. The nodes check the signature.
func claimedExpiry(accessToken string) time.Time {
	var claims jwt.Claims
	if token, err := jwt.ParseSigned(accessToken, oauth.Algorithms); err != nil || token.UnsafeClaimsWithoutVerification(&claims) != nil {
		return time.Time{}
	}
	return claims.Expiry.Time()
}

func (s session) config() *oauth2.Config {
	return &oauth2.Config{ClientID: s.ClientID, Endpoint: oauth2.Endpoint{TokenURL: s.TokenURL, AuthStyle: oauth2.AuthStyleInParams}}
}

// savedLogin is the place of the session for one URL. Its tokens are sent to no other.
type savedLogin struct {
	dir      string
	provider *http.Client
}

func (c *client) savedLogin() (*savedLogin, error) {
	home, err := os.UserConfigDir()
	if err != nil {
		return nil, err
	}
	var authorities *x509.CertPool
	if c.authorities != nil { // The provider may have a public certificate although the nodes have private ones.
		if authorities, err = x509.SystemCertPool(); err != nil {
			return nil, err
		}
		pemfile.Trust(authorities, c.authorities)
	}
	provider := oauth.HTTPClient(authorities)
	provider.Timeout = providerPatience
	return &savedLogin{filepath.Join(home, "drover", "logins", url.QueryEscape(c.base)), provider}, nil
}

func (l *savedLogin) path() string { return filepath.Join(l.dir, "session.json") }

// token is a tokenSource. It renews the token shortly before it expires.
func (l *savedLogin) token(ctx context.Context) (string, error) {
	s, err := l.read()
	if _, isMissing := errors.AsType[*fs.PathError](err); isMissing { // A service may not be allowed to read its home.
		return "", nil
	} else if err != nil {
		return "", fmt.Errorf("%w. Run `drover login` again", err)
	}
	token := s.Token
	if !token.Valid() {
		err = l.locked(ctx, func() (err error) {
			token, err = l.renew(ctx)
			return err
		})
	}
	switch {
	case err == nil:
		return token.AccessToken, nil
	case time.Now().Before(s.Token.Expiry):
		return s.Token.AccessToken, nil
	}
	return "", fmt.Errorf("your login has expired, and cannot be renewed (%w). Run `drover login` again, or log in as a local user with %s", err, urlForm)
}

// renew must be called under the lock. Another command may have renewed the token by then.
func (l *savedLogin) renew(ctx context.Context) (*oauth2.Token, error) {
	s, err := l.read()
	if err != nil || s.Token.Valid() {
		return s.Token, err
	}
	// An interrupt must not lose the answer, since the old refresh token may be spent.
	ctx = context.WithValue(context.WithoutCancel(ctx), oauth2.HTTPClient, l.provider)
	if s.Token, err = s.refreshed(ctx); err != nil {
		return nil, err
	}
	return s.Token, l.write(s)
}

// locked keeps other commands out while f runs. A provider may end a session whose refresh token is used twice.
func (l *savedLogin) locked(ctx context.Context, f func() error) error {
	for {
		lock, err := disk.Lock(l.dir)
		if err == nil {
			defer lock.Close()
			return f()
		}
		if !errors.Is(err, disk.ErrInUse) || !sleep(ctx, 20*time.Millisecond) {
			return err
		}
	}
}

func (l *savedLogin) read() (s session, _ error) {
	saved, err := os.ReadFile(l.path())
	if err != nil {
		return s, err
	}
	if json.Unmarshal(saved, &s) != nil || s.Token == nil {
		return s, fmt.Errorf("%s is damaged", l.path())
	}
	if s.Token.Expiry.IsZero() { // A provider need not send expires_in.
		s.Token.Expiry = claimedExpiry(s.Token.AccessToken)
	}
	return s, nil
}

func (l *savedLogin) write(s session) error {
	saved, err := json.Marshal(s)
	if err != nil {
		return err
	}
	if err := os.WriteFile(l.path()+".new", saved, 0o600); err != nil {
		return err
	}
	return os.Rename(l.path()+".new", l.path())
}
