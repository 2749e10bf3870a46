package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/tools/devcluster"
)

const (
	defaultBasePort = 9000
	devStartTimeout = 10 * time.Minute
)

var shellWordPattern = regexp.MustCompile(`^[\w./:-]+$`)

func newDevCommand() *cobra.Command {
	options := devcluster.Options{DefaultBasePort: defaultBasePort}
	command := newCommand("dev", "Run a whole cluster on this machine")
	command.Long = `Run 3 controllers, the nodes and one daemon for each node as separate processes on 127.0.0.1, with
production durability. The cluster has one tenant, the bucket "hot" and, with 12 nodes or more, the bucket
"cold". DIR/cluster.json lists the endpoints, credentials and processes.

SIGINT or SIGTERM stops every process. A process that dies is not restarted. Running the command again
on the same DIR resumes the cluster, with its own nodes, devices, partitions and ports.`
	command.Example = "  ringstore dev --data-dir ./cluster --set trash-retention=1m"
	flags := command.Flags()
	flags.StringVar(&options.Directory, "data-dir", "", "`DIR` for the data, configuration and logs (required)")
	flags.IntVar(&options.NodeCount, "nodes", 0,
		fmt.Sprintf("number of nodes, at least %d (default %d)", ring.Hot.MinListLength(), devcluster.DefaultNodeCount))
	flags.IntVar(&options.PartitionCount, "partitions", 0, fmt.Sprintf("number of partitions (default %d)", devcluster.DefaultPartitionCount))
	flags.IntVar(&options.DeviceCount, "devices", 0, "number of devices of each node (default 1)")
	flags.StringSliceVar(&options.Zones, "zones", nil, "`ZONE`s that the nodes of a new cluster get in turn, each as NAME or SITE/RACK")
	flags.IntVar(&options.BasePort, "base-port", 0,
		fmt.Sprintf("first of the 4*nodes+6 ports, and the S3 port of node-0 (default %d)", defaultBasePort))
	flags.IntVar(&options.MaxThreads, "max-threads", 0, "max_threads of each node (default cores/nodes, at least 2)")
	flags.BoolVar(&options.IsUnencrypted, "no-encryption", false, "create the cluster without encryption at rest")
	flags.StringArrayVar(&options.Settings, "set", nil, "cluster setting `NAME=VALUE`, as in 'ringstore settings list'; repeatable")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if options.Directory == "" {
			return newUsageError("--data-dir is required")
		}
		if err := checkPositiveFlags(command, "nodes", "partitions", "devices", "base-port", "max-threads"); err != nil {
			return err
		}
		return runDevCluster(command, options)
	}
	return command
}

// checkPositiveFlags checks those of the named integer flags that the command line sets.
func checkPositiveFlags(command *cobra.Command, names ...string) error {
	for _, name := range names {
		if value, _ := command.Flags().GetInt(name); command.Flags().Changed(name) && value <= 0 {
			return newUsageError("--%s=%d is not positive", name, value)
		}
	}
	return nil
}

func runDevCluster(command *cobra.Command, options devcluster.Options) error {
	ctx := command.Context()
	options.ReportExit = func(process *devcluster.Process, state *os.ProcessState) {
		if ctx.Err() == nil {
			fmt.Fprintf(os.Stderr, "%s (pid %d) ended with %v and is not restarted; its log is %s\n", process.Name, state.Pid(),
				state, process.LogPath)
		}
	}
	fmt.Fprintf(os.Stderr, "Starting the cluster in %s ...\n", options.Directory)
	startContext, cancel := context.WithTimeout(ctx, devStartTimeout)
	defer cancel()
	cluster, err := devcluster.Start(startContext, options)
	if err != nil {
		return err
	}
	description := cluster.Describe()
	if err := printResult(command, description, func(writer io.Writer) {
		writeConnectionHelp(writer, description, options.Directory)
	}); err != nil {
		fmt.Fprintf(os.Stderr, "cannot print how to connect: %v\n", err)
	}
	<-ctx.Done()
	return cluster.Stop()
}

func writeConnectionHelp(writer io.Writer, description devcluster.Description, directory string) {
	fmt.Fprintf(writer, `The cluster is ready with %d nodes. In another shell:

  export AWS_ENDPOINT_URL=http://%s AWS_REGION=%s AWS_DEFAULT_REGION=%[3]s
  export AWS_ACCESS_KEY_ID=%s AWS_SECRET_ACCESS_KEY=%s
  export %s=%s

  aws s3 ls
  echo hello | aws s3 cp - s3://%s/hello.txt
  ringstore locate %[8]s hello.txt
  ringstore status
  ringstore console    # prints a link to the web console

%s lists every endpoint, process and log. Press Ctrl-C to stop the cluster.
`, len(description.Endpoints), description.Endpoints[0], description.Region, description.AccessKey, description.SecretKey,
		configVariable, quoteShellWord(description.AdminConfigPath), devcluster.HotBucket,
		filepath.Join(directory, devcluster.DescriptionFileName))
}

func quoteShellWord(word string) string {
	if shellWordPattern.MatchString(word) {
		return word
	}
	return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
}
