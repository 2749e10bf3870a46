package formats_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"ringstore/internal/domain/stream"
	"ringstore/internal/service/notification"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/tools/devcluster"
)

const (
	eventsBucket = "events"
	// eventsName is the file with the events of eventsBucket, as the archive's release has delivered them to a reachable target.
	eventsName = "events.txt"
	eventCount = 20
	// delayedTarget has every event in its queue, and limitedTarget has a gap and the last maxLimitedBacklog events.
	delayedTarget, limitedTarget = "delayed", "limited"
	maxLimitedBacklog            = 3
)

// eventReceiver is a webhook that ignores repetitions.
type eventReceiver struct {
	url    string
	mutex  sync.Mutex
	events map[string]bool
	gaps   []notification.Gap
}

func startEventReceiver(t *testing.T) *eventReceiver {
	receiver := &eventReceiver{events: map[string]bool{}}
	server := httptest.NewServer(receiver)
	t.Cleanup(server.Close)
	receiver.url = server.URL
	return receiver
}

func (r *eventReceiver) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	var message notification.Message
	if err := json.NewDecoder(request.Body).Decode(&message); err != nil {
		writer.WriteHeader(http.StatusBadRequest)
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, record := range message.Records {
		if record.Gap != nil {
			r.gaps = append(r.gaps, *record.Gap)
			continue
		}
		object := record.S3.Object
		r.events[fmt.Sprintf("%s %s %s %s %d %s %s %s %s %s", record.S3.Bucket.Name, object.Key, object.Sequencer, record.EventName,
			aws.ToInt64(object.Size), object.ETag, object.VersionID, record.EventTime, record.UserIdentity.PrincipalID,
			record.ResponseElements.RequestID)] = true
	}
}

func (r *eventReceiver) listEvents() ([]string, []notification.Gap) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Sorted(maps.Keys(r.events)), slices.Clone(r.gaps)
}

// waitForQueue polls the queue of the target whose name has namePrefix until isReached holds.
func (s *site) waitForQueue(t *testing.T, namePrefix string, isReached func(*stream.Status) bool) {
	t.Helper()
	waitForSuccess(t, func() error {
		targets, err := s.Admin.ListTargets(t.Context())
		if err != nil {
			return err
		}
		for _, target := range targets {
			if strings.HasPrefix(target.Name, namePrefix) && target.Status != nil && isReached(target.Status) {
				return nil
			}
		}
		return fmt.Errorf("target=%s is not in the expected state: %s", namePrefix, testutil.MustSucceed(json.Marshal(targets)))
	})
}

// hasBacklog returns a condition of waitForQueue. The address in the error shows that the node has unsealed the target's credential.
func hasBacklog(minEventCount int64) func(*stream.Status) bool {
	return func(status *stream.Status) bool {
		return status.EventCount+status.DiscardedCount >= minEventCount && strings.Contains(status.LastError, unreachableAddress)
	}
}

func isDrained(status *stream.Status) bool { return status.EventCount == 0 && !status.HasGap }

func writeEventBacklogs(t *testing.T, s *site) {
	const reachableTarget = "reachable"
	receiver := startEventReceiver(t)
	var rules []types.QueueConfiguration
	for name, flags := range map[string][]string{
		reachableTarget: {"--webhook", receiver.url},
		delayedTarget:   {"--webhook", "http://" + unreachableAddress},
		limitedTarget:   {"--webhook", "http://" + unreachableAddress, "--max-backlog", fmt.Sprint(maxLimitedBacklog)},
	} {
		runCommand(t, s.Cluster, append([]string{"target", "add", name, "--tenant", devcluster.TenantName}, flags...)...)
		rules = append(rules, types.QueueConfiguration{
			QueueArn: new("arn:aws:sqs:us-east-1:ringstore:" + name),
			Events:   []types.Event{"s3:ObjectCreated:*", "s3:ObjectRemoved:*", "s3:ObjectTagging:*"},
		})
	}
	s.createBucket(t, eventsBucket, true)
	testutil.MustSucceed(s.client.PutBucketNotificationConfiguration(t.Context(), &s3.PutBucketNotificationConfigurationInput{
		Bucket: new(eventsBucket), NotificationConfiguration: &types.NotificationConfiguration{QueueConfigurations: rules},
	}))
	const eventsPerKey = 5
	for index := range eventCount / eventsPerKey {
		key := fmt.Sprint("reel ü/", index)
		versionID := s.putVersion(t, eventsBucket, key, 100)
		testutil.MustSucceed(s.client.CompleteMultipartUpload(t.Context(), uploadParts(t, s.client, eventsBucket, key, 10)))
		s.putTag(t, eventsBucket, key, "7")
		s.deleteVersion(t, eventsBucket, key, versionID)
		s.deleteVersion(t, eventsBucket, key, nil)
	}
	s.writeFile(t, eventsName, strings.Join(receiver.waitForEvents(t, eventCount), "\n"))
	runCommand(t, s.Cluster, "target", "remove", reachableTarget, "--yes")
	s.waitForQueue(t, delayedTarget, hasBacklog(eventCount))
	s.waitForQueue(t, limitedTarget, hasBacklog(eventCount))
}

func (r *eventReceiver) waitForEvents(t *testing.T, minEventCount int) (events []string) {
	t.Helper()
	waitForSuccess(t, func() error {
		events, _ = r.listEvents()
		if len(events) < minEventCount {
			return fmt.Errorf("event_count=%d, expected %d: %q", len(events), minEventCount, events)
		}
		return nil
	})
	return events
}

// checkEventBacklogs requires that the stored events and the stored gap reach new addresses, and that the stored rules still apply.
func checkEventBacklogs(t *testing.T, s *site) {
	delayed, limited, expected := startEventReceiver(t), startEventReceiver(t), s.readFile(eventsName)
	for name, receiver := range map[string]*eventReceiver{delayedTarget: delayed, limitedTarget: limited} {
		s.waitForQueue(t, name, hasBacklog(eventCount))
		runCommand(t, s.Cluster, "target", "set", name, "--webhook", receiver.url)
	}
	s.waitForQueue(t, delayedTarget, isDrained)
	s.waitForQueue(t, limitedTarget, isDrained)
	events, gaps := delayed.listEvents()
	testutil.RequireNoError(t, compareText("the receiver of target="+delayedTarget, strings.Join(events, "\n"), expected))
	if len(gaps) > 0 {
		t.Errorf("target=%s has received gaps=%+v, expected none", delayedTarget, gaps)
	}

	// The coordinators repeat recent events after the crash, so the retained ones and the size of the gap vary.
	events, gaps = limited.listEvents()
	isUnknown := func(event string) bool { return !slices.Contains(strings.Split(expected, "\n"), event) }
	if len(events) == 0 || slices.ContainsFunc(events, isUnknown) {
		t.Errorf("target=%s has received events=%q, expected some of:\n%s", limitedTarget, events, expected)
	}
	if len(gaps) == 0 || gaps[0].EventCount < eventCount-maxLimitedBacklog || !slices.Equal(gaps[0].Buckets, []string{eventsBucket}) {
		t.Errorf("target=%s has received gaps=%+v, expected at least event_count=%d of bucket=%s",
			limitedTarget, gaps, eventCount-maxLimitedBacklog, eventsBucket)
	}

	// A later event of a key sorts after the stored ones.
	versionID := s.putVersion(t, eventsBucket, "reel ü/3", 1)
	if last := delayed.waitForEvents(t, eventCount+1)[eventCount]; !strings.Contains(last, *versionID) {
		t.Errorf("the event with the greatest sequencer is %q, expected that of version_id=%s", last, *versionID)
	}
}
