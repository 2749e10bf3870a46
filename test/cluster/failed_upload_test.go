package cluster_test

import (
	"bytes"
	"io"
	"net/http"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"ringstore/internal/cluster/config"
	"ringstore/internal/domain/removal"
	"ringstore/internal/tools/devcluster"
	"ringstore/internal/tools/devcluster/devclustertest"
)

func TestOversizedPutLeavesNoDeviceFull(t *testing.T) {
	t.Parallel()
	const capacityBytes = 128 << 20
	limitCapacity := func(_ string, file config.File) {
		if node, isNode := file.(*config.Node); isNode {
			node.Devices[0].CapacityBytes = capacityBytes
		}
	}
	// The settings are the defaults.
	h := &harness{Cluster: devclustertest.Start(t, devcluster.Options{NodeCount: 5, PartitionCount: 16, EditConfig: limitCapacity}), t: t}
	description := h.Describe()
	client := s3.New(s3.Options{
		Region: description.Region, BaseEndpoint: new("http://" + description.Endpoints[0]), UsePathStyle: true, Retryer: aws.NopRetryer{},
		Credentials: credentials.NewStaticCredentialsProvider(description.AccessKey, description.SecretKey, ""),
	})
	putObject := func(size int) error {
		input := &s3.PutObjectInput{Bucket: new(devcluster.HotBucket), Key: new("key"), Body: bytes.NewReader(make([]byte, size))}
		_, err := client.PutObject(t.Context(), input)
		return err
	}
	if putObject(2*capacityBytes) == nil {
		t.Fatal("a PUT of twice the capacity of a device succeeded")
	}
	// Without a declared size, the devices store most of their capacity before they refuse the rest.
	presigned, err := s3.NewPresignClient(client).PresignPutObject(t.Context(), &s3.PutObjectInput{
		Bucket: new(devcluster.HotBucket), Key: new("key"),
	})
	h.requireNoError(err)
	unsizedBody := io.NopCloser(bytes.NewReader(make([]byte, 2*capacityBytes)))
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, presigned.URL, unsizedBody)
	h.requireNoError(err)
	response, err := http.DefaultClient.Do(request)
	if err == nil {
		defer response.Body.Close()
		if response.StatusCode != http.StatusServiceUnavailable {
			t.Fatalf("status=%d for a chunked PUT of twice the capacity of a device, expected 503", response.StatusCode)
		}
	}
	h.waitUntil("a PUT succeeds", func() bool { return putObject(1) == nil })
	h.waitForLogEntry(removal.ActionRemoved, removal.ReasonAbandoned)
	h.waitUntil("all devices are empty", func() bool { return h.countDevicesBelow(capacityBytes/8) == 5 })
	h.requireNoError(putObject(capacityBytes / 2))
}

func (h *harness) countDevicesBelow(usedBytes int64) (count int) {
	status, err := h.Admin.GetStatus()
	h.requireNoError(err)
	for _, node := range status.Nodes {
		if node.HasHeartbeat && node.Devices[0].UsedBytes < usedBytes {
			count++
		}
	}
	return count
}
