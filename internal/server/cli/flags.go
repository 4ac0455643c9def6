package cli

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// typedOnly annotates a flag that is never taken from the environment or a file.
const typedOnly = "typed-only"

func envName(flag string) string {
	return "DROVER_" + strings.ToUpper(strings.ReplaceAll(flag, "-", "_"))
}

// offWhenEmpty are the flags that open a way in, and for which an empty variable closes it. For any other it counts as unset.
var offWhenEmpty = []string{"amqp", "amqp-tls", "amqp-proxies", "mqtt", "mqtt-tls", "mqtt-ws", "mqtt-wss", "mqtt-proxies", "http-proxies", "cert-login", "anonymous-user", "oauth-settings", "configure", "write", "read"}

// targetFlags say what a command acts on, and take one value.
var targetFlags = []string{"vhost", "only-vhost", "node", "search", "role", "configure", "write", "read", "at", "user", "exchange", "key", "queue", "into", "id"}

// refuseRepeats makes it an error to give a target flag or a document two values, in cmd and below
// it. Whoever does so means both, and pflag would silently keep the last. Settings
// may still be repeated, since scripts override them that way.
func refuseRepeats(cmd *cobra.Command) {
	cmd.Flags().VisitAll(func(f *pflag.Flag) {
		switch kind := f.Value.Type(); {
		case kind == "json", kind == "string" && slices.Contains(targetFlags, f.Name):
			f.Value = &singleValue{Value: f.Value, advice: "run the command once for each"}
		case kind == "string" && (f.Name == "only" || f.Name == "skip"):
			f.Value = &singleValue{Value: f.Value, advice: "join the patterns with |"}
		}
	})
	for _, child := range cmd.Commands() {
		refuseRepeats(child)
	}
}

// explainTypedOnly has the help name each flag, in cmd and below it, that only the command line can set.
func explainTypedOnly(cmd *cobra.Command) {
	cmd.Flags().VisitAll(func(f *pflag.Flag) {
		if _, typed := f.Annotations[typedOnly]; typed {
			f.Usage += " (command line only)"
		}
	})
	for _, child := range cmd.Commands() {
		explainTypedOnly(child)
	}
}

type singleValue struct {
	pflag.Value
	given  *string
	advice string
}

func (v *singleValue) Set(text string) error {
	if v.given != nil && text != *v.given {
		return fmt.Errorf("it is already %q, and takes one value: %s", *v.given, v.advice)
	}
	v.given = &text
	return v.Value.Set(text)
}

// fillFlags gives the flags that were not typed their values from the
// environment, or else from the --config file.
func fillFlags(cmd *cobra.Command, lookupEnv func(string) (string, bool)) error {
	path, _ := cmd.Flags().GetString("config")
	fromEnv, _ := lookupEnv(envName("config"))
	path = cmp.Or(path, fromEnv)
	file, err := readConfig(path, cmd.Root())
	if err != nil {
		return &exit{exitUsage, err}
	}
	cmd.Flags().VisitAll(func(f *pflag.Flag) {
		_, byCobra := f.Annotations[cobra.FlagSetByCobraAnnotation]
		if _, typed := f.Annotations[typedOnly]; typed || byCobra || f.Changed || err != nil {
			return
		}
		value, ok := file[f.Name]
		source := fmt.Sprintf("%s in %s", f.Name, path)
		if env, set := lookupEnv(envName(f.Name)); env != "" || set && slices.Contains(offWhenEmpty, f.Name) {
			value, ok, source = env, true, envName(f.Name)
		}
		if ok {
			if setErr := cmd.Flags().Set(f.Name, value); setErr != nil {
				err = exitf(exitUsage, "%s: %v", source, setErr)
			}
		}
	})
	return err
}

// require refuses to go on unless the named flags have values.
func require(cmd *cobra.Command, names ...string) error {
	var missing []string
	for _, name := range names {
		if value := cmd.Flags().Lookup(name).Value.String(); value == "" || value == "[]" {
			missing = append(missing, fmt.Sprintf("--%s (or %s)", name, envName(name)))
		}
	}
	if len(missing) > 0 {
		return exitf(exitUsage, "%s needs %s", cmd.Name(), strings.Join(missing, ", "))
	}
	return nil
}
