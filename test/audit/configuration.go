package main

import (
	"context"
	cryptorand "crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

const (
	// preparedChangeCount changes wait in a queue, so that a gateway already knows their keys and buckets when a fault isolates it.
	preparedChangeCount = 8
	changeTimeout       = 5 * time.Second
)

// configurationChange is irreversible, so a delayed attempt of apply cannot change the expected result of probe.
type configurationChange struct {
	apply func(context.Context) error
	probe func(context.Context, *client)
}

// changeConfiguration applies one change in each changeInterval. Once it has succeeded, every endpoint is probed.
func (w *workload) changeConfiguration(
	ctx context.Context, variant string, prepareChange func(context.Context) (configurationChange, error),
) {
	var (
		queue  []configurationChange
		probes sync.WaitGroup
	)
	applyNextChange := func() error {
		attemptContext, cancel := context.WithTimeout(ctx, changeTimeout)
		defer cancel()
		for isRefilling := len(queue) == 0; isRefilling && len(queue) < preparedChangeCount; {
			change, err := prepareChange(attemptContext)
			if err != nil {
				return err
			}
			queue = append(queue, change)
		}
		// A change is not repeated: after an unknown outcome, the key that it revokes may no longer exist.
		change := queue[0]
		queue = queue[1:]
		if err := change.apply(attemptContext); err != nil {
			return err
		}
		for _, target := range w.clients {
			probes.Go(func() { change.probe(ctx, target) })
		}
		return nil
	}
	for ; ctx.Err() == nil; time.Sleep(w.changeInterval) {
		started := operation{Kind: kindChange, Variant: variant, StartTime: getTimestamp()}
		w.history.addOperation(finishOperation(started, applyNextChange()))
	}
	probes.Wait()
}

func (w *workload) pickRandomClient() *client { return w.clients[rand.IntN(len(w.clients))] }

func (w *workload) prepareVersioning(ctx context.Context) (configurationChange, error) {
	bucket := "audit-versioning-" + strings.ToLower(cryptorand.Text()[:10])
	return configurationChange{
		apply: func(ctx context.Context) error {
			_, err := w.pickRandomClient().s3.PutBucketVersioning(ctx, &s3.PutBucketVersioningInput{
				Bucket: &bucket, VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
			})
			return err
		},
		probe: func(ctx context.Context, target *client) {
			result := target.putObject(ctx, objectName{bucket, w.createName().Key}, w.createBody(), nil)
			result.Variant = variantVersioning
			w.history.addOperation(result)
		},
	}, w.pickRandomClient().createBucket(ctx, bucket, "")
}

func (w *workload) prepareRevocation(ctx context.Context) (configurationChange, error) {
	output, err := runCommand(ctx, w.createKeyCommand)
	if err != nil {
		return configurationChange{}, err
	}
	var key struct {
		AccessKey string `json:"access_key"`
		SecretKey string `json:"secret_key"`
	}
	if err := json.Unmarshal(output, &key); err != nil {
		return configurationChange{}, fmt.Errorf("output of --create-key-command: %w", err)
	}
	credentials := aws.Credentials{AccessKeyID: key.AccessKey, SecretAccessKey: key.SecretKey}
	// This write shows that the key was valid, and gives the probes an object to read.
	write := newClient(w.pickRandomClient().endpoint, credentials).putObject(ctx, w.createName(), w.createBody(), nil)
	w.history.addOperation(write)
	if write.Outcome != outcomeSuccess {
		return configurationChange{}, errors.New(write.ErrorMessage)
	}
	return configurationChange{
		apply: func(ctx context.Context) error {
			_, err := runCommand(ctx, w.revokeKeyCommand+" "+key.AccessKey)
			return err
		},
		probe: func(ctx context.Context, target *client) {
			revoked := newClient(target.endpoint, credentials)
			recordProbe := func(result operation) {
				result.Kind, result.Variant = kindRevoked, string(result.Kind)
				w.history.addOperation(result)
			}
			var read sync.WaitGroup
			read.Go(func() {
				result := revoked.getObject(ctx, kindGet, write.objectName)
				result.Digest = absentDigest
				recordProbe(result)
			})
			recordProbe(revoked.putObject(ctx, w.createName(), w.createBody(), nil))
			read.Wait()
		},
	}, nil
}

// runCommand splits commandLine at spaces, and returns its standard output.
func runCommand(ctx context.Context, commandLine string) ([]byte, error) {
	name, arguments, _ := strings.Cut(commandLine, " ")
	output, err := exec.CommandContext(ctx, name, strings.Fields(arguments)...).Output()
	if err != nil {
		return nil, fmt.Errorf("command %q: %w", commandLine, err)
	}
	return output, nil
}
