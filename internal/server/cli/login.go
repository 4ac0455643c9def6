package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/oauth2"

	"github.com/drover-mq/drover/internal/amqp/auth/oauth"
	"github.com/drover-mq/drover/internal/server/admin"
)

// identity is the answer at /api/whoami.
type identity struct {
	Name string   `json:"name"`
	Tags []string `json:"tags"`
}

func (who identity) String() string {
	return fmt.Sprintf("%q, with the tags %q", who.Name, who.Tags)
}

func loginCommand() *cobra.Command {
	return operate(&cobra.Command{
		Use:   "login --url https://HOST:15672",
		Short: "Log in through the single sign-on provider",
		Long: `Log in through the cluster's single sign-on provider. It prints an address to open in a browser, on any machine.
Later commands use the login, and renew it, if they have the same --url and that has no password.
It is saved in your configuration directory, where only you can read it.`,
		Args: cobra.NoArgs,
	}, func(o *operator, _ []string) error {
		if o.saved == nil {
			return exitf(exitUsage, "login takes a --url without a user, no --token-file, and a home directory to save the login in")
		}
		var offer oauth.Client
		o.token = nil
		if err := o.get(o.ctx, admin.SignOnPath, &offer); err != nil {
			return err
		}
		session, err := o.signOn(offer)
		if err != nil {
			return err
		}
		o.token = func(context.Context) (string, error) { return session.Token.AccessToken, nil }
		var who identity
		if err := o.get(o.ctx, "/api/whoami", &who); err != nil {
			return err
		}
		if err := o.saved.locked(o.ctx, func() error { return o.saved.write(session) }); err != nil {
			return fmt.Errorf("cannot save the login: %w", err)
		}
		return o.show(who, func() { o.printf("Logged in to %s as %v.\n", o.host, who) })
	})
}

// signOn uses the device authorization grant, since operators' machines often have no browser.
func (o *operator) signOn(offer oauth.Client) (s session, err error) {
	switch {
	case offer.CommandLineID == "":
		return s, fmt.Errorf("%s offers no single sign-on for people. Its --oauth-settings need management.oauth_enabled = true", o.host)
	case offer.Token == "":
		return s, fmt.Errorf("%s has not reached its provider yet. A local user can still log in, with %s", o.host, urlForm)
	case offer.Device == "":
		return s, errors.New("the provider does not offer the device authorization grant. Get a token in another way, and use --token-file")
	}
	s = session{ClientID: offer.CommandLineID, TokenURL: offer.Token, TokenParams: offer.TokenParams}
	config := s.config()
	config.Endpoint.DeviceAuthURL, config.Scopes = offer.Device, strings.Fields(offer.Scopes)
	ctx := context.WithValue(o.ctx, oauth2.HTTPClient, o.saved.provider)
	verifier := oauth2.GenerateVerifier() // A provider that enforces PKCE for the console's client does so for this grant too.
	device, err := config.DeviceAuth(ctx, append(asOptions(offer.AuthorizationParams), oauth2.S256ChallengeOption(verifier))...)
	if err != nil {
		return s, fmt.Errorf("cannot begin a login at the provider: %w", err)
	}
	fmt.Fprintf(o.err, "Open %q in a browser, and enter the code %q.\n", device.VerificationURI, device.UserCode)
	if s.Token, err = config.DeviceAccessToken(ctx, device, append(asOptions(offer.TokenParams), oauth2.VerifierOption(verifier))...); err != nil {
		return s, fmt.Errorf("the login was not completed: %w", err)
	}
	return s, nil
}

func asOptions(params map[string]string) (options []oauth2.AuthCodeOption) {
	for name, value := range params {
		options = append(options, oauth2.SetAuthURLParam(name, value))
	}
	return options
}

func logoutCommand() *cobra.Command {
	return operate(&cobra.Command{
		Use: "logout --url https://HOST:15672", Short: "Forget the login that `drover login` saved", Args: cobra.NoArgs,
	}, func(o *operator, _ []string) error {
		saved, err := o.savedLogin()
		if err == nil {
			err = saved.locked(o.ctx, func() error { return os.Remove(saved.path()) })
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return o.show(struct{}{}, func() { o.printf("No login for %s is saved now.\n", o.host) })
	})
}

func whoamiCommand() *cobra.Command {
	return operate(&cobra.Command{Use: "whoami", Short: "Show your name and tags, as the node sees them", Args: cobra.NoArgs}, func(o *operator, _ []string) error {
		var who identity
		if err := o.get(o.ctx, "/api/whoami", &who); err != nil {
			return err
		}
		return o.show(who, func() { o.printf("You are %v.\n", who) })
	})
}
