package config

import (
	"os"
	"reflect"

	"github.com/spf13/pflag"
)

// AddTemplateFlags is AddFlags for a file that is about to be written, without the keys that the cluster supplies.
func AddTemplateFlags(flags *pflag.FlagSet, file File) {
	var all pflag.FlagSet
	AddFlags(&all, file)
	all.VisitAll(func(flag *pflag.Flag) {
		if flag.Name != "credentials" && flag.Name != "controllers" && flag.Name != "authority" {
			flags.AddFlag(flag)
		}
	})
}

// CompleteTemplate applies the variables and flags to file, makes its paths absolute and validates it. The
// caller then calls SetCluster.
func CompleteTemplate(file File, flags *pflag.FlagSet) error {
	workingDirectory, err := os.Getwd()
	if err != nil {
		return err
	}
	v := &validator{path: "command line", origins: map[string]string{}}
	file.setDefaults()
	applyOverrides(file, flags, v)
	v.resolvePaths(reflect.ValueOf(file).Elem(), "", workingDirectory, func(string) bool { return true })
	v.isTemplate = true
	return v.validateFile(file)
}
