package oauth

import (
	"cmp"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"

	"github.com/go-jose/go-jose/v4"

	"github.com/drover-mq/drover/internal/base/pemfile"
)

// Algorithms are those with a public key. With a shared secret, whoever can check a token can also make one.
var Algorithms = []jose.SignatureAlgorithm{
	jose.RS256, jose.RS384, jose.RS512, jose.PS256, jose.PS384, jose.PS512, jose.ES256, jose.ES384, jose.ES512, jose.EdDSA,
}

// Settings say which tokens a node accepts, and how people get one.
type Settings struct {
	// issuer is what the claim iss must be, unless it is empty.
	issuer       string
	discoveryURL string
	// endpoints override the discovered ones.
	endpoints   endpoints
	authorities *x509.CertPool // nil for the system's
	fixedKeys   []signingKey
	defaultKey  string
	algorithms  []jose.SignatureAlgorithm

	resources      []resource
	verifyAudience bool

	client Client
}

// ReadSettings reads a file in the format of rabbitmq.conf, and the files that it names.
// It refuses a setting of single sign-on that Drover would not honour, and skips all others.
func ReadSettings(path string) (*Settings, error) {
	c, err := readConf(path)
	if err != nil {
		return nil, err
	}
	s := new(Settings)
	s.readProvider(c)
	s.readTLS(c)
	s.readKeys(c)
	s.readResources(c)
	s.readClient(c)
	if err := c.finish(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return s, nil
}

func (s *Settings) readProvider(c *conf) {
	issuer := cmp.Or(c.url("auth_oauth2.issuer"), c.url("management.oauth_provider_url"))
	s.issuer = cmp.Or(c.text("drover.token_issuer", ""), issuer)
	path := c.text("auth_oauth2.discovery_endpoint_path", ".well-known/openid-configuration")
	query := url.Values{}
	for name, value := range c.each("auth_oauth2.discovery_endpoint_params.") {
		query.Set(name, value)
	}
	if u, err := url.Parse(issuer); issuer != "" && err == nil {
		u.RawQuery = query.Encode()
		s.discoveryURL = u.JoinPath(path).String()
	}
	s.endpoints = endpoints{
		Keys: cmp.Or(c.url("auth_oauth2.jwks_uri"), c.url("auth_oauth2.jwks_url")),
		LoginEndpoints: LoginEndpoints{
			Authorization: c.url("auth_oauth2.authorization_endpoint"),
			Token:         c.url("auth_oauth2.token_endpoint"),
			EndSession:    c.url("auth_oauth2.end_session_endpoint"),
		},
	}
}

func (s *Settings) readTLS(c *conf) {
	const prefix = "auth_oauth2.https."
	if path := c.text(prefix+"cacertfile", ""); path != "" {
		var err error
		if s.authorities, err = pemfile.Authorities(path, pemfile.ForServers); err != nil {
			c.failf("%scacertfile: %w", prefix, err)
		}
	}
	const verifies = "Drover always verifies the provider's certificate. Name its authority in " + prefix + "cacertfile"
	c.only(prefix+"verify", "verify_peer", verifies)
	c.only(prefix+"peer_verification", "verify_peer", verifies)
	c.only(prefix+"crl_check", "false", "Drover reads no revocation lists")
	c.ignore(prefix+"hostname_verification", prefix+"depth", prefix+"fail_if_no_peer_cert")
}

func (s *Settings) readKeys(c *conf) {
	for id, path := range c.each("auth_oauth2.signing_keys.") {
		public, unread := readPublicKey(path)
		key, unusable := newSigningKey(jose.JSONWebKey{KeyID: id, Key: public})
		if err := cmp.Or(unread, unusable); err != nil {
			c.failf("auth_oauth2.signing_keys.%s: %w", id, err)
		}
		s.fixedKeys = append(s.fixedKeys, key)
	}
	if len(s.fixedKeys) == 0 && !s.fetches() {
		c.failf("set auth_oauth2.issuer, auth_oauth2.jwks_uri or auth_oauth2.signing_keys.ID")
	}
	s.defaultKey = c.text("auth_oauth2.default_key", "")
	for _, name := range c.each("auth_oauth2.algorithms.") {
		if !slices.Contains(Algorithms, jose.SignatureAlgorithm(name)) {
			c.failf("auth_oauth2.algorithms: %q is not one of %v", name, Algorithms)
		}
		s.algorithms = append(s.algorithms, jose.SignatureAlgorithm(name))
	}
	if s.algorithms == nil {
		s.algorithms = Algorithms
	}
}

func (s *Settings) fetches() bool { return s.discoveryURL != "" || s.endpoints.Keys != "" }

func readPublicKey(path string) (any, error) {
	blocks, err := pemfile.Blocks(path)
	if err != nil {
		return nil, err
	}
	// Further certificates are the first one's chain.
	if slices.ContainsFunc(blocks[1:], func(b *pem.Block) bool { return strings.HasSuffix(b.Type, "PUBLIC KEY") }) {
		return nil, fmt.Errorf("%s holds several keys: give each a file and an ID of its own", path)
	}
	switch block := blocks[0]; block.Type {
	case "PUBLIC KEY":
		return x509.ParsePKIXPublicKey(block.Bytes)
	case "RSA PUBLIC KEY":
		return x509.ParsePKCS1PublicKey(block.Bytes)
	case "CERTIFICATE":
		certificate, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, err
		}
		return certificate.PublicKey, nil
	}
	return nil, fmt.Errorf("%s holds no PEM public key or certificate", path)
}

func (s *Settings) readResources(c *conf) {
	s.verifyAudience = c.flag("auth_oauth2.verify_aud", true)
	const prefixKey = "auth_oauth2.scope_prefix"
	root := resource{id: c.text("auth_oauth2.resource_server_id", "")}
	root.prefix = root.id + "."
	if root.read(c, "auth_oauth2."); root.id != "" {
		s.resources = append(s.resources, root)
	}
	for _, name := range c.sections("auth_oauth2.resource_servers.") {
		r, section := root, "auth_oauth2.resource_servers."+name+"."
		r.id = cmp.Or(c.text(section+"id", ""), name)
		r.prefix = c.text(prefixKey, r.id+".")
		r.read(c, section)
		s.resources = append(slices.DeleteFunc(s.resources, func(other resource) bool { return other.id == r.id }), r)
	}
	if len(s.resources) == 0 || !s.verifyAudience && root.id == "" {
		c.failf("set auth_oauth2.resource_server_id to the audience of the tokens")
	}
}

// read overrides what r has inherited.
func (r *resource) read(c *conf, section string) {
	r.prefix = c.text(section+"scope_prefix", r.prefix)
	r.scopeClaims = strings.Fields(c.text(section+"additional_scopes_key", strings.Join(r.scopeClaims, " ")))
	var nameClaims []string
	for _, claim := range c.each(section + "preferred_username_claims.") {
		nameClaims = append(nameClaims, claim)
	}
	if nameClaims != nil {
		r.nameClaims = nameClaims
	}
	given := maps.Collect(c.each(section + "scope_aliases."))
	if len(given) > 0 {
		r.aliases = map[string][]string{}
	}
	for key, scopes := range given {
		alias := key
		if index, field, isPair := strings.Cut(key, "."); isPair {
			alias, scopes = given[index+".alias"], given[index+".scope"]
			if alias == "" || scopes == "" || field != "alias" && field != "scope" {
				c.failf("%sscope_aliases.%s: write an alias with a dot as a pair of settings, N.alias and N.scope", section, key)
			}
		}
		r.aliases[alias] = append(r.aliases[alias], strings.Fields(scopes)...)
	}
}

func (s *Settings) readClient(c *conf) {
	const prefix = "management.oauth_"
	id := c.text(prefix+"client_id", "")
	client := Client{
		ID: id, CommandLineID: c.text("drover.cli_client_id", id), Scopes: c.text(prefix+"scopes", "openid profile"),
		AuthorizationParams: maps.Collect(c.each(prefix + "authorization_endpoint_params.")),
		TokenParams:         maps.Collect(c.each(prefix + "token_endpoint_params.")),
	}
	c.only(prefix+"client_secret", "", "every browser would be given the secret. Register a public client, with PKCE")
	c.only(prefix+"initiated_logon_type", "sp_initiated", "a login must begin at the console")
	c.ignore(prefix + "disable_basic_auth") // A local administrator must be able to log in while the provider is down.
	if !c.flag(prefix+"enabled", false) {
		return
	}
	if s.client = client; id == "" || s.discoveryURL == "" {
		c.failf("%senabled needs %[1]sclient_id and auth_oauth2.issuer", prefix)
	}
}
