package cluster_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/feature/s3/transfermanager"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"ringstore/internal/tools/devcluster"
	"ringstore/internal/tools/devcluster/devclustertest"
)

// multipartSize exceeds the default threshold of the transfer manager.
const multipartSize = 17<<20 + 1

// sdkFixture writes one key with aws-sdk-go-v2. Every version of a key has the same primaries.
type sdkFixture struct {
	*harness
	bucket, key string
	// requiredCount is the number of replicas, or of distinct fragments, that a success promises.
	requiredCount int
}

// The daemons are stopped, so every copy that locate finds was written by the request itself.
func TestSDKWritesMeetWriteRule(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{PartitionCount: 64, AreDaemonsStopped: true})
	for _, testCase := range []struct {
		bucket string
		// candidateCount is the number of nodes that may store a copy of one key.
		requiredCount, candidateCount int
	}{{devcluster.HotBucket, 3, 5}, {devcluster.ColdBucket, 10, devcluster.DefaultNodeCount}} {
		t.Run(testCase.bucket, func(t *testing.T) {
			f := &sdkFixture{&harness{Cluster: cluster, t: t}, testCase.bucket, "reel 1/master+é.mov", testCase.requiredCount}
			var content []byte
			var holders, killed []*devcluster.Process
			killHolders := func(count int) {
				killed = append(killed, holders[:count]...)
				f.requireNoError(applyToAll(killed, (*devcluster.Process).Kill))
			}
			for _, killCount := range []int{0, 2} {
				killHolders(killCount)
				for _, size := range []int{0, 1, 4096, 256<<10 + 1, 1<<20 + 1, multipartSize, 9 << 20} {
					content = make([]byte, size)
					rand.Read(content)
					f.requireNoError(f.uploadObject(content))
					holders = f.locateHolders(size)
					if !bytes.Equal(f.downloadObject(), content) {
						t.Fatalf("size=%d killed_count=%d: the download differs from the upload", size, len(killed))
					}
				}
			}

			killHolders(testCase.candidateCount - testCase.requiredCount + 1 - len(killed))
			for _, size := range []int{4096, 2 << 20} {
				err := f.uploadObject(make([]byte, size))
				if refusal, isRefusal := errors.AsType[*awshttp.ResponseError](err); !isRefusal ||
					refusal.HTTPStatusCode() != http.StatusServiceUnavailable {
					t.Errorf("size=%d killed_count=%d: err=%v, expected status 503", size, len(killed), err)
				}
			}
			f.requireNoError(applyToAll(killed, (*devcluster.Process).Start))
			f.requireNoError(f.WaitUntilReady(t.Context()))
			if actual := f.downloadObject(); !bytes.Equal(actual, content) {
				t.Errorf("the object has size=%d after the refused writes, expected the last acknowledged content", len(actual))
			}
		})
	}
}

// newTransferManager uses a running gateway, and the SDK's defaults except that it never retries.
func (f *sdkFixture) newTransferManager() *transfermanager.Client {
	description := f.Describe()
	gatewayIndex := slices.IndexFunc(f.Nodes(), (*devcluster.Process).IsRunning)
	return transfermanager.New(s3.New(s3.Options{
		Region: description.Region, BaseEndpoint: new("http://" + description.Endpoints[gatewayIndex]), Retryer: aws.NopRetryer{},
		Credentials:                credentials.NewStaticCredentialsProvider(description.AccessKey, description.SecretKey, ""),
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenSupported,
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenSupported,
	}))
}

func (f *sdkFixture) uploadObject(content []byte) error {
	output, err := f.newTransferManager().UploadObject(f.t.Context(), &transfermanager.UploadObjectInput{
		Bucket: &f.bucket, Key: &f.key, Body: bytes.NewReader(content),
	})
	if err == nil && (len(output.CompletedParts) > 1) != (len(content) >= multipartSize) {
		return fmt.Errorf("size=%d was uploaded with an unexpected part_count=%d", len(content), len(output.CompletedParts))
	}
	return err
}

func (f *sdkFixture) downloadObject() []byte {
	f.t.Helper()
	output, err := f.newTransferManager().GetObject(f.t.Context(), &transfermanager.GetObjectInput{Bucket: &f.bucket, Key: &f.key})
	f.requireNoError(err)
	content, err := io.ReadAll(output.Body)
	f.requireNoError(err)
	return content
}

// locateHolders checks the write rule, and returns the nodes that hold a verified copy of every extent.
func (f *sdkFixture) locateHolders(size int) (holders []*devcluster.Process) {
	f.t.Helper()
	location, err := f.Admin.LocateObject(f.t.Context(), f.bucket, f.key)
	f.requireNoError(err)
	hasFragment := map[int]bool{}
	for _, node := range f.Nodes() {
		for _, stored := range location.Copies {
			if stored.Node != node.Name || !stored.IsVerified || stored.ExtentCount != location.ExtentCount {
				continue
			}
			if index := stored.FragmentIndex; index != nil {
				if hasFragment[*index] {
					continue
				}
				hasFragment[*index] = true
			}
			holders = append(holders, node)
			break
		}
	}
	if size > 0 && len(holders) < f.requiredCount {
		f.t.Fatalf("size=%d has holder_count=%d, expected at least %d: %+v", size, len(holders), f.requiredCount, location)
	}
	return holders
}
