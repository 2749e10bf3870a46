package cli

import (
	"cmp"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"time"

	"github.com/spf13/cobra"

	"ringstore/internal/tools/bench"
	"ringstore/internal/tools/devcluster"
	"ringstore/internal/tools/scenario"
	"ringstore/internal/tools/scenario/history"
)

const defaultScenarioRate = 200

func newScenarioCommand() *cobra.Command {
	command := newGroupCommand("scenario", "Inject a failure under load, and check the client history and the disks", newHistoryCommand())
	for _, s := range []*scenario.Scenario{
		scenario.StaleReconstructor, scenario.ReturningNode, scenario.MisroutedPurge, scenario.PausedTransition, scenario.SiteFailover,
		scenario.Chaos,
	} {
		command.AddCommand(newFailureCommand(s))
	}
	return command
}

// setScenarioAction adds the flags that all scenarios share, and prints the report of execute.
func setScenarioAction(command *cobra.Command, seed *uint64, rate *int, execute func(progress io.Writer) (*scenario.Report, error)) {
	command.Flags().Uint64Var(seed, "seed", 0, "seed of the faults and operations (default random)")
	command.Flags().IntVar(rate, "rate", defaultScenarioRate, "limit of the recorded client operations per second")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if duration, err := command.Flags().GetDuration("duration"); err == nil && duration <= 0 {
			return newUsageError("--duration=%v is not positive", duration)
		}
		if err := checkPositiveFlags(command, "nodes", "devices", "partitions", "objects", "rate", "clients"); err != nil {
			return err
		}
		if !command.Flags().Changed("seed") {
			*seed = uint64(rand.Uint32())
		}
		progress := command.OutOrStdout()
		if isJSONRequested(command) {
			progress = os.Stderr
		}
		// Every injected fault would cause warnings about connections.
		slog.SetLogLoggerLevel(slog.LevelError)
		report, err := execute(progress)
		if report == nil {
			return err
		}
		return cmp.Or(printResult(command, report, report.WriteSummary), err)
	}
}

func newFailureCommand(s *scenario.Scenario) *cobra.Command {
	var options scenario.Options
	command := newCommand(s.Name, s.Summary)
	command.Long = s.Summary + `.

The command starts its own cluster of real processes on 127.0.0.1 and sends it recorded S3 requests in both
policies. It then checks their history, stops the cluster and reads the disks. It exits with 1 after any
violation.`
	command.Example = "  ringstore scenario " + s.Name + " --nodes 14"
	flags := command.Flags()
	flags.IntVar(&options.NodeCount, "nodes", s.DefaultNodeCount, "number of nodes, at least 12, or 13 for returning-node")
	flags.IntVar(&options.PartitionCount, "partitions", 0, "number of partitions (default 65536 with 240 nodes, down to 256 with 14)")
	flags.IntVar(&options.ObjectCount, "objects", 0, "scale of the object counts (default 40000 with 240 nodes, and proportional to --nodes)")
	flags.StringVar(&options.Directory, "data-dir", "", "empty `DIR` that keeps the disks, logs and history.jsonl (default a temporary one)")
	if s == scenario.Chaos {
		flags.DurationVar(&options.Duration, "duration", time.Minute, "time during which faults start")
		flags.StringSliceVar(&options.Procedures, "procedures", scenario.ListProcedures(),
			"comma-separated `NAMES` of the operator's procedures; if given, the run lasts until each has run, and '' selects none")
	} else {
		flags.IntVar(&options.DeviceCount, "devices", 1, "number of devices of each node")
	}
	setScenarioAction(command, &options.Seed, &options.Rate, func(progress io.Writer) (*scenario.Report, error) {
		options.Progress, options.RunsAllProcedures = progress, flags.Changed("procedures")
		return s.Run(command.Context(), options)
	})
	return command
}

func newHistoryCommand() *cobra.Command {
	var options history.Options
	target := bench.Options{
		Tenants: []bench.Credentials{{AccessKey: os.Getenv("AWS_ACCESS_KEY_ID"), SecretKey: os.Getenv("AWS_SECRET_ACCESS_KEY")}},
	}
	command := newCommand("history", "Record and check a client history on a running cluster, while you inject the faults")
	command.Long = command.Short + `.

The credentials come from --cluster, or from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY. The command creates
buckets named history-*, and leaves its objects in them. Heal all faults before --duration ends: the
listings must converge within 60 s of that time. SSL_CERT_FILE names the authority of HTTPS endpoints.`
	command.Example = "  ringstore scenario history --cluster ./cluster/cluster.json --duration 5m"
	flags := command.Flags()
	flags.StringSliceVar(&target.Endpoints, "endpoint", nil, "comma-separated `URLs` or HOST:PORT pairs of the gateways")
	flags.StringVar(&target.Region, "region", devcluster.Region, "region of the signatures")
	flags.IntVar(&options.ClientCount, "clients", 64, "limit of the concurrent operations")
	flags.BoolVar(&options.IsHotOnly, "hot-only", false, "use no cold bucket")
	clusterPath := flags.String("cluster", "", "cluster.json `FILE` of 'ringstore dev'")
	historyPath := flags.String("output", "", "`FILE` that gets one line of JSON with the operations of each key")
	duration := flags.Duration("duration", time.Minute, "duration of the load")
	setScenarioAction(command, &options.Seed, &options.Rate, func(progress io.Writer) (*scenario.Report, error) {
		if *clusterPath != "" {
			if err := target.LoadCluster(*clusterPath); err != nil {
				return nil, err
			}
		}
		key := target.Tenants[0]
		if len(target.Endpoints) == 0 || key.AccessKey == "" || key.SecretKey == "" {
			return nil, newUsageError("pass --cluster, or --endpoint with AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
		}
		options.Gateways = history.NewGateways(target.Endpoints, target.Region, key.AccessKey, key.SecretKey)
		return scenario.RecordHistory(command.Context(), options, *duration, *historyPath, progress)
	})
	return command
}
