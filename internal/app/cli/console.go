package cli

import (
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/mattn/go-isatty"
	"github.com/spf13/cobra"

	"ringstore/internal/app/console"
)

const consoleTokenFileName = "console.token"

func newConsoleCommand() *cobra.Command {
	var options console.Options
	command := newAdminCommand("console", "Serve the web console", func(in *invocation) error {
		if options.TokenPath == "" {
			if getConfigPath(in.Command) == "" {
				return newUsageError("--token-file is required without --config")
			}
			options.TokenPath = filepath.Join(filepath.Dir(getConfigPath(in.Command)), consoleTokenFileName)
		}
		server, err := console.Listen(in.client, options)
		if err != nil {
			return err
		}
		err = printResult(in.Command, map[string]string{"url": server.URL(), "token_file": options.TokenPath}, func(writer io.Writer) {
			fmt.Fprintf(writer, "The console is at %s\nLog in with the token in %s\n", server.URL(), options.TokenPath)
			// Any other output may be a log.
			if isatty.IsTerminal(os.Stdout.Fd()) {
				fmt.Fprintf(writer, "or open this link, which works once within %.0f minutes:\n\n  %s\n\nPress Ctrl-C to stop.\n",
					console.LoginCodeLifetime.Minutes(), server.CreateLoginURL())
			}
		})
		if err != nil {
			return err
		}
		return server.Run(in.Context())
	})
	flags := command.Flags()
	flags.StringVar(&options.Address, "address", console.DefaultAddress, "`[HOST]:PORT` to listen on; any but a loopback address requires TLS")
	flags.StringVar(&options.CertificatePath, "tls-certificate", "", "PEM `file` with the certificate chain for HTTPS")
	flags.StringVar(&options.KeyPath, "tls-key", "", "PEM `file` with the private key of --tls-certificate")
	flags.StringVar(&options.TokenPath, "token-file", "",
		"`file` with the login token, created if missing (default "+consoleTokenFileName+" beside --config)")
	return command
}
