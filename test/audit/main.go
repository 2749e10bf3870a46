// Command audit records the requests and responses of S3 clients, and checks them against the promises in the README.
// It shares no code with the store, and works with any S3 endpoints. See docs/audit.md.
package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/spf13/cobra"
)

type options struct {
	endpoints, bucketSpecifications                   []string
	readinessPath, createKeyCommand, revokeKeyCommand string
	workerCount, maxObjectSize                        int
	requestInterval, changeInterval                   time.Duration
	duration, readTimeout, listingTimeout             time.Duration
}

func (o options) createClients() (clients []*client, err error) {
	credentials := aws.Credentials{AccessKeyID: os.Getenv("AWS_ACCESS_KEY_ID"), SecretAccessKey: os.Getenv("AWS_SECRET_ACCESS_KEY")}
	if len(o.endpoints) == 0 || !credentials.HasKeys() {
		return nil, errors.New("--endpoint, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY are required")
	}
	for _, endpoint := range o.endpoints {
		if !strings.Contains(endpoint, "://") {
			endpoint = "http://" + endpoint
		}
		clients = append(clients, newClient(endpoint, credentials))
	}
	return clients, nil
}

// recordHistory sends load until ctx ends, which it takes as the time at which the faults healed.
func recordHistory(ctx context.Context, settings options) (*history, error) {
	if settings.workerCount < 1 || settings.maxObjectSize < minObjectSize || len(settings.bucketSpecifications) == 0 {
		return nil, fmt.Errorf("--workers=%d must be positive, --max-size=%d at least 16, and --bucket=%v not empty",
			settings.workerCount, settings.maxObjectSize, settings.bucketSpecifications)
	}
	clients, err := settings.createClients()
	if err != nil {
		return nil, err
	}
	load := workload{options: settings, clients: clients, prefix: "audit/" + rand.Text()[:10] + "/", history: &history{}}
	for _, specification := range settings.bucketSpecifications {
		bucket, location, _ := strings.Cut(specification, "=")
		if err := clients[0].createBucket(ctx, bucket, location); err != nil {
			return nil, fmt.Errorf("create bucket %q: %w", bucket, err)
		}
		load.buckets = append(load.buckets, bucket)
	}
	var healTime int64
	loadContext, stopLoad := context.WithCancel(context.WithoutCancel(ctx))
	defer stopLoad()
	context.AfterFunc(ctx, func() {
		healTime = getTimestamp()
		stopLoad()
	})
	load.runWorkers(loadContext)

	ctx = context.WithoutCancel(ctx)
	reader := finalStateReader{options: settings, clients: clients, history: load.history}
	reader.readAllObjects(ctx)
	for _, bucket := range load.buckets {
		reader.waitForListing(ctx, objectName{bucket, load.prefix}, healTime)
	}
	return load.history, nil
}

func recordToFile(ctx context.Context, settings options, path string) (*history, error) {
	ctx, stopSignals := signal.NotifyContext(ctx, os.Interrupt, syscall.SIGTERM)
	defer stopSignals()
	ctx, cancel := context.WithTimeout(ctx, settings.duration)
	defer cancel()
	recorded, err := recordHistory(ctx, settings)
	if err != nil {
		return nil, err
	}
	return recorded, recorded.writeFile(path)
}

func appendFinalReads(ctx context.Context, settings options, path string) (*history, error) {
	clients, err := settings.createClients()
	if err != nil {
		return nil, err
	}
	recorded, err := readHistory(path)
	if err != nil {
		return nil, err
	}
	reader := finalStateReader{options: settings, clients: clients, history: recorded}
	reader.readAllObjects(ctx)
	return recorded, recorded.writeFile(path)
}

func newRootCommand() *cobra.Command {
	var settings options
	root := &cobra.Command{Use: "audit", Short: "Record S3 client histories and check them", SilenceUsage: true}
	flags := root.PersistentFlags()
	flags.StringSliceVar(&settings.endpoints, "endpoint", nil, "HOST:PORT or URL of each S3 endpoint")
	flags.StringSliceVar(&settings.bucketSpecifications, "bucket", []string{"audit-hot", "audit-cold=cold"},
		"NAME[=LOCATION_CONSTRAINT]; created if missing")
	flags.StringVar(&settings.readinessPath, "readiness-path", "",
		"skip an endpoint while this path does not return 200, as a load balancer does")
	flags.IntVar(&settings.workerCount, "workers", 32, "concurrent clients")
	flags.IntVar(&settings.maxObjectSize, "max-size", 12<<20, "largest object in bytes")
	flags.DurationVar(&settings.duration, "duration", time.Minute, "duration of the load; SIGINT or SIGTERM ends it earlier")
	flags.DurationVar(&settings.requestInterval, "request-interval", 20*time.Millisecond, "delay between the requests of one worker")
	flags.DurationVar(&settings.changeInterval, "change-interval", 0,
		"delay between configuration changes; 0 for none, because each leaves a bucket behind")
	flags.StringVar(&settings.createKeyCommand, "create-key-command", "",
		"command that prints a new key as JSON with access_key and secret_key")
	flags.StringVar(&settings.revokeKeyCommand, "revoke-key-command", "", "command that revokes the access key in its last argument")
	root.MarkFlagsRequiredTogether("create-key-command", "revoke-key-command")
	flags.DurationVar(&settings.readTimeout, "read-timeout", 3*time.Minute, "time during which the final GETs are retried")
	flags.DurationVar(&settings.listingTimeout, "listing-timeout", time.Minute, "time after the load within which listings must converge")
	addCommand := func(name, description string, getHistory func(context.Context, options, string) (*history, error)) {
		root.AddCommand(&cobra.Command{
			Use: name + " HISTORY_FILE", Short: description, Args: cobra.ExactArgs(1),
			RunE: func(command *cobra.Command, arguments []string) error {
				recorded, err := getHistory(command.Context(), settings, arguments[0])
				if err != nil {
					return err
				}
				result := checkHistory(recorded, settings.listingTimeout)
				fmt.Print(result)
				if len(result.violations) > 0 {
					return fmt.Errorf("%s: failed_check_count=%d", arguments[0], len(result.violations))
				}
				return nil
			},
		})
	}
	addCommand("record", "Send load, read every key and the listings, and check the history", recordToFile)
	addCommand("reread", "Read every key of a history again, and check it", appendFinalReads)
	addCommand("check", "Check a history without sending requests", func(_ context.Context, _ options, path string) (*history, error) {
		return readHistory(path)
	})
	return root
}

func main() {
	if newRootCommand().Execute() != nil {
		os.Exit(1)
	}
}
