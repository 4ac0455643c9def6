package cli

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/drover-mq/drover/internal/base/pemfile"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/server/admin"
	"github.com/drover-mq/drover/internal/server/admin/web"
	"github.com/drover-mq/drover/internal/server/node"
)

const (
	// callPatience bounds a request whose context has no deadline. It is longer
	// than a node waits for the metadata, so that the node gets to say why.
	callPatience = 35 * time.Second
	// A command is repeated for this long if the node has no metadata leader...
	leaderlessPatience = 30 * time.Second
	// ...and for this long if it is not there at all, which is more often a typing error.
	absentPatience = 3 * time.Second

	urlForm = "--url http://USER:PASSWORD@HOST:15672 (or DROVER_URL)"
)

// client calls one node's HTTP API. None of its errors shows the password.
type client struct {
	// whenSilent replaces the advice for a node that does not answer, if that may be no Drover.
	whenSilent string

	base  string // without the login
	host  string
	login *url.Userinfo
	http  *http.Client
	form  string // the flag that gave the URL, as errors show it
	// token is nil unless the client may log in with one. saved is set if that comes from `drover login`.
	token tokenSource
	saved *savedLogin
	// authorities are those of the --ca-file.
	authorities []*x509.Certificate
	// cluster is that of the first node that answered. A node of any other refuses the later requests.
	cluster atomic.Pointer[string]
}

func newClient(rawURL, caFile string) (*client, error) {
	if rawURL == "" {
		return nil, exitf(exitUsage, "say which node to ask, with %s. For `drover dev` that is http://guest:guest@127.0.0.1:15672", urlForm)
	}
	u, err := url.Parse(rawURL)
	if err != nil || u.Hostname() == "" || u.Scheme != "http" && u.Scheme != "https" || strings.Contains(u.Path+u.RawQuery+u.Fragment, "@") {
		return nil, exitf(exitUsage, "the URL should look like %s, with any of / ? # %% in the password percent-encoded", urlForm)
	}
	transport := &http.Transport{
		Proxy:       http.ProxyFromEnvironment,
		DialContext: (&net.Dialer{Timeout: 5 * time.Second}).DialContext,
	}
	var authorities []*x509.Certificate
	if caFile != "" {
		if authorities, err = pemfile.Certificates(caFile, pemfile.ForServers); err != nil {
			return nil, fmt.Errorf("cannot read the --ca-file: %w", err)
		}
		transport.TLSClientConfig = &tls.Config{RootCAs: pemfile.Trust(x509.NewCertPool(), authorities)}
	}
	return &client{
		base: u.Scheme + "://" + u.Host + strings.TrimRight(u.Path, "/"), host: u.Host, login: u.User, form: urlForm, authorities: authorities,
		http: &http.Client{
			Transport:     transport,
			CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		},
	}, nil
}

// transient is an error that may pass by itself.
type transient struct {
	error
	// absent says that there was no working node to answer.
	absent bool
}

func (t *transient) Unwrap() error { return t.error }

// call sends body as JSON, and decodes the answer into doc. Either may be nil.
func (c *client) call(ctx context.Context, method, path string, body, doc any) error {
	_, err := c.callForHeader(ctx, method, path, body, doc)
	return err
}

// callForHeader is call, and also returns the answer's header.
func (c *client) callForHeader(ctx context.Context, method, path string, body, doc any) (http.Header, error) {
	if _, ok := ctx.Deadline(); !ok {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, callPatience)
		defer cancel()
	}
	resp, err := c.send(ctx, method, path, body, "application/json")
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	answer, err := io.ReadAll(resp.Body)
	if err != nil {
		return nil, c.unreachable(err)
	}
	if doc != nil && json.Unmarshal(answer, doc) != nil {
		return nil, fmt.Errorf("%s does not answer as Drover does. Check that the URL has a node's --http port", c.host)
	}
	return resp.Header, nil
}

// encoded is a body that is sent as it is. It has the media type that the request accepts.
type encoded []byte

// send returns an answer that is no refusal. The caller must close its body.
func (c *client) send(ctx context.Context, method, path string, body any, accept string) (*http.Response, error) {
	sent, contentType := new(bytes.Buffer), "application/json"
	if raw, ok := body.(encoded); ok {
		sent, contentType = bytes.NewBuffer(raw), accept
	} else if body != nil {
		if err := json.NewEncoder(sent).Encode(body); err != nil {
			return nil, err
		}
	}
	req, err := http.NewRequestWithContext(ctx, method, c.base+path, sent)
	if err != nil {
		return nil, err
	}
	req.Header.Set("Content-Type", contentType)
	req.Header.Set("Accept", accept)
	req.Header.Set(admin.KnownVersionHeader, strconv.Itoa(int(version.Supported.Newest)))
	if _, isConditional := body.(newUser); isConditional {
		req.Header.Set("If-None-Match", "*")
	}
	if id := c.cluster.Load(); id != nil {
		req.Header.Set(admin.ClusterHeader, *id)
	}
	if err := c.authorize(req); err != nil {
		return nil, err
	}
	resp, err := c.http.Do(req)
	if err != nil {
		return nil, c.unreachable(err)
	}
	if id := resp.Header.Get(admin.ClusterHeader); id != "" {
		c.cluster.CompareAndSwap(nil, &id)
	}
	if resp.StatusCode < http.StatusMultipleChoices {
		return resp, nil
	}
	defer resp.Body.Close()
	answer, err := io.ReadAll(resp.Body)
	if err != nil {
		return nil, c.unreachable(err)
	}
	return nil, c.refusal(resp, answer)
}

func (c *client) authorize(req *http.Request) error {
	if c.login != nil {
		password, _ := c.login.Password()
		req.SetBasicAuth(c.login.Username(), password)
	}
	if c.token == nil {
		return nil
	}
	token, err := c.token(req.Context())
	if token != "" {
		req.Header.Set("Authorization", "Bearer "+token)
	}
	return err
}

func (c *client) unreachable(err error) error {
	if e, ok := errors.AsType[*url.Error](err); ok {
		err = e.Err
	}
	if _, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		return fmt.Errorf("cannot trust %s: %w. Give its authority's certificate with --ca-file", c.host, err)
	}
	if errors.Is(err, http.ErrSchemeMismatch) {
		return fmt.Errorf("%s does not use TLS. Begin the URL with http://", c.host)
	}
	if errors.Is(err, context.Canceled) {
		return errors.New("interrupted")
	}
	if _, bySecret := c.http.Transport.(node.Tunnel); bySecret {
		return &transient{fmt.Errorf("%w. Check that --at is a running node's --peer address, and that both have the same --secret-file", err), true}
	}
	advice := cmp.Or(c.whenSilent, "Check that the node is running and that this is its --http port, or ask another node: any will do")
	return &transient{fmt.Errorf("no answer from %s (%w). %s", c.host, err, advice), true}
}

func (c *client) refusal(resp *http.Response, body []byte) error {
	var e web.Error
	if json.Unmarshal(body, &e) != nil || e.Reason == "" {
		first, _, _ := strings.Cut(string(body), "\n")
		err := fmt.Errorf("%s answered %s: %.200q. Check the URL's scheme, and that it has a node's --http port", c.host, resp.Status, first)
		if resp.StatusCode >= http.StatusBadGateway { // a proxy whose node is away
			return &transient{err, true}
		}
		return err
	}
	if reason, err := strconv.Unquote(resp.Header.Get(web.ReasonHeader)); err == nil {
		e.Reason = reason
	}
	e.Status = resp.StatusCode
	return c.judge(&e)
}

// judge adds what a command makes of a node's refusal.
func (c *client) judge(e *web.Error) error {
	switch {
	case e.Status == http.StatusUnauthorized:
		return fmt.Errorf("%s: %w. Check the login in %s", c.host, e, c.form)
	case e.Status == http.StatusConflict:
		return exitf(exitRefused, "refused: %w", e)
	case e.Code == web.CodeNotInitialised:
		return &transient{fmt.Errorf("%s: %w", c.host, e), true}
	case e.Code == web.CodeTryAgain:
		return &transient{e, false}
	case e.Code == web.CodeUnavailable:
		return &transient{fmt.Errorf("%s: %w. Try again, or ask another node; if that fails too, "+
			"bring back a majority of the metadata voters, and follow what `drover status` says", c.host, e), false}
	}
	return e
}

// refusedWith reports whether err is a node's refusal with that code.
func refusedWith(err error, code string) bool {
	refusal, ok := errors.AsType[*web.Error](err)
	return ok && refusal.Code == code
}

func (c *client) get(ctx context.Context, path string, doc any) error {
	return c.call(ctx, http.MethodGet, path, nil, doc)
}

// post sends a request that is safe to repeat, and repeats it through an
// election or a restart.
func (c *client) post(ctx context.Context, path string, body, doc any) error {
	for began := time.Now(); ; {
		err := c.call(ctx, http.MethodPost, path, body, doc)
		t, ok := errors.AsType[*transient](err)
		if !ok {
			return err
		}
		patience := leaderlessPatience
		if t.absent {
			patience = absentPatience
		}
		if time.Since(began) > patience || !sleep(ctx, pollEvery) {
			return err
		}
	}
}

func (c *client) briefStatus(ctx context.Context) (*admin.Status, error) {
	status := new(admin.Status)
	return status, c.get(ctx, "/v1/status?brief=true", status)
}

// operator is a running command that talks to a node.
type operator struct {
	*client
	cmd      *cobra.Command
	ctx      context.Context
	out, err io.Writer
	json     bool
}

// operate gives a command the flags that choose a node, and runs it connected.
func operate(cmd *cobra.Command, run func(o *operator, args []string) error) *cobra.Command {
	cmd.Flags().SortFlags = false
	cmd.Flags().String("url", "", "any node's `URL`, as http://USER:PASSWORD@HOST:15672")
	cmd.Flags().String("ca-file", "", "a PEM `FILE` of the authorities to trust for https")
	cmd.Flags().String("token-file", "", "a `FILE` with an OAuth 2 access token, in place of a user in --url")
	// This gives scripts the API's own keys. It is off because people read tables more easily. Turn it on in scripts. The gain was not
	// measured. See journal/operator-surface.md.
	cmd.Flags().Bool("json", false, "print the API's JSON document")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		o, err := connect(cmd)
		if err != nil {
			return err
		}
		defer o.http.CloseIdleConnections()
		return run(o, args)
	}
	return cmd
}

func connect(cmd *cobra.Command) (*operator, error) {
	rawURL, _ := cmd.Flags().GetString("url")
	caFile, _ := cmd.Flags().GetString("ca-file")
	asJSON, _ := cmd.Flags().GetBool("json")
	tokenFile, _ := cmd.Flags().GetString("token-file")
	c, err := newClient(rawURL, caFile)
	if usesSecret(cmd) {
		c, err = newSecretClient(cmd)
	} else if err == nil {
		err = c.useTokens(tokenFile)
	}
	return &operator{c, cmd, cmp.Or(cmd.Context(), context.Background()), cmd.OutOrStdout(), cmd.ErrOrStderr(), asJSON}, err
}

// show prints doc as JSON if that was asked for, and otherwise calls plain.
func (o *operator) show(doc any, plain func()) error {
	if o.json {
		return printJSON(o.out, doc)
	}
	plain()
	return nil
}

func (o *operator) printf(format string, args ...any) { fmt.Fprintf(o.out, format, args...) }
