package cli

import (
	"cmp"
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

// releaseVersion is set with -ldflags "-X ringstore/internal/app/cli.releaseVersion=v1.2.3".
var releaseVersion string

type buildDescription struct {
	Version   string `json:"version"`
	GoVersion string `json:"go_version"`
	Platform  string `json:"platform"`
}

func describeBuild() buildDescription {
	moduleVersion := "unknown"
	if info, found := debug.ReadBuildInfo(); found {
		moduleVersion = info.Main.Version
	}
	return buildDescription{cmp.Or(releaseVersion, moduleVersion), runtime.Version(), runtime.GOOS + "/" + runtime.GOARCH}
}

func newVersionCommand() *cobra.Command {
	command := newCommand("version", "Print the version")
	command.RunE = func(command *cobra.Command, _ []string) error {
		build := describeBuild()
		return printMessage(command, build, fmt.Sprintf("ringstore %s (%s, %s)", build.Version, build.GoVersion, build.Platform))
	}
	return command
}
