package cluster_test

import (
	"encoding/pem"
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"ringstore/internal/tools/devcluster"
)

func TestTargetSetKeepsItsAuthorityAndConfirmsRemovedTenants(t *testing.T) {
	h := startKeyHarness(t, false)
	receiver := &eventReceiver{names: map[string]bool{}}
	server := httptest.NewTLSServer(receiver)
	t.Cleanup(server.Close)
	authorityPath := filepath.Join(t.TempDir(), "authority.pem")
	h.requireNoError(os.WriteFile(authorityPath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	_, rule := h.addWebhook("receiver", "--ca-file "+authorityPath)
	_, err := h.client.PutBucketNotificationConfiguration(t.Context(), &s3.PutBucketNotificationConfigurationInput{
		Bucket:                    new(devcluster.HotBucket),
		NotificationConfiguration: &types.NotificationConfiguration{QueueConfigurations: []types.QueueConfiguration{rule}},
	})
	h.requireNoError(err)
	h.runCommand("tenant create other", 0, "other")
	h.runCommand("target set receiver --tenant other", 2, "--yes")
	h.runCommand("target set receiver --tenant other --dry-run", 0, "dev")
	h.runCommand("target set receiver --tenant other --tenant dev", 0, "receiver")
	h.runCommand("target set receiver --tenant dev --yes", 0, "receiver")

	h.runCommand("target set receiver --webhook "+server.URL, 0, "receiver")
	putObject := func(key string) {
		_, err := h.client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: new(devcluster.HotBucket), Key: &key})
		h.requireNoError(err)
	}
	putObject("first")
	h.waitUntil("the delivery over TLS", func() bool { return receiver.hasExactly([]string{"first"}) })

	h.runCommand(fmt.Sprintf("target set receiver --webhook %s --ca-file=", server.URL), 0, "receiver")
	putObject("second")
	h.waitUntil("the refusal of the certificate", func() bool {
		targets, err := h.Admin.ListTargets(t.Context())
		return err == nil && targets[0].Status != nil && strings.Contains(targets[0].LastError, "x509")
	})
}
