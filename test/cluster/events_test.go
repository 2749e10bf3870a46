package cluster_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"ringstore/internal/service/admin"
	"ringstore/internal/service/notification"
	"ringstore/internal/tools/devcluster"
)

// eventReceiver is a webhook that records the object keys and the gaps of its events.
type eventReceiver struct {
	isDown atomic.Bool
	mutex  sync.Mutex
	names  map[string]bool
}

func (r *eventReceiver) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	var message notification.Message
	if err := json.NewDecoder(request.Body).Decode(&message); err != nil || r.isDown.Load() {
		writer.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, record := range message.Records {
		if record.Gap != nil {
			r.names[fmt.Sprintf("gap %d %v", record.Gap.EventCount, record.Gap.Buckets)] = true
		} else {
			r.names[record.S3.Object.Key] = true
		}
	}
}

func (r *eventReceiver) hasExactly(expected []string) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Equal(slices.Sorted(maps.Keys(r.names)), expected)
}

func (h *keyHarness) addWebhook(name, flags string) (*eventReceiver, types.QueueConfiguration) {
	receiver := &eventReceiver{names: map[string]bool{}}
	server := httptest.NewServer(receiver)
	h.t.Cleanup(server.Close)
	tenants, err := h.Admin.ListTenants(h.t.Context())
	h.requireNoError(err)
	arn := "arn:aws:sqs:us-east-1:ringstore:" + name
	h.runCommand(fmt.Sprintf("target add %s --tenant %s --webhook %s/token-in-path %s", name, tenants[0].Name, server.URL, flags), 0, arn)
	return receiver, types.QueueConfiguration{QueueArn: &arn, Events: []types.Event{"s3:ObjectCreated:*"}}
}

func TestBacklogsOutliveAllNodesAndDelayNoOtherTarget(t *testing.T) {
	h := startKeyHarness(t, false)
	healthy, healthyRule := h.addWebhook("healthy", "")
	delayed, delayedRule := h.addWebhook("delayed", "--max-backlog 50")
	limited, limitedRule := h.addWebhook("limited", "--max-backlog 3")
	delayed.isDown.Store(true)
	limited.isDown.Store(true)
	_, err := h.client.PutBucketNotificationConfiguration(t.Context(), &s3.PutBucketNotificationConfigurationInput{
		Bucket: new(devcluster.HotBucket),
		NotificationConfiguration: &types.NotificationConfiguration{
			QueueConfigurations: []types.QueueConfiguration{healthyRule, delayedRule, limitedRule},
		},
	})
	h.requireNoError(err)
	var names []string
	for index := range 10 {
		names = append(names, fmt.Sprint("key-", index))
		_, err := h.tryPut(names[index], "contents")
		h.requireNoError(err)
		h.waitUntil("the event is in all queues", func() bool {
			targets, err := h.Admin.ListTargets(t.Context())
			return healthy.hasExactly(names) && err == nil && targets[2].Status != nil &&
				targets[2].EventCount+targets[2].DiscardedCount == int64(len(names))
		})
	}
	h.waitForReport(func(report *admin.Report) bool {
		return hasFinding(report, "target_behind") && hasFinding(report, "target_discarding")
	})
	h.runCommand("target list", 0, "status=503")
	if paths := h.findFiles("", "token-in-path"); len(paths) > 0 {
		t.Errorf("paths=%v hold the URL of a webhook in plaintext", paths)
	}
	limited.isDown.Store(false)
	h.waitUntil("one gap event has replaced the oldest events", func() bool {
		return limited.hasExactly(append([]string{"gap 7 [" + devcluster.HotBucket + "]"}, names[7:]...))
	})

	h.runCommand("target set delayed --max-backlog 500", 0, "delayed")
	h.runCommand("target list", 0, "10/500")
	h.requireNoError(applyToAll(h.Nodes(), (*devcluster.Process).Kill))
	delayed.isDown.Store(false)
	h.requireNoError(applyToAll(h.Nodes(), (*devcluster.Process).Start))
	h.waitUntil("the backlog is delivered", func() bool { return delayed.hasExactly(names) })
	h.runCommand("target remove limited --yes", 0, "Removed limited")
	h.runCommand("target remove limited --yes", 1, "does not exist")
	h.runCommand("target add invalid --tenant dev --webhook ftp://127.0.0.1", 2, "expected http://HOST")
}
