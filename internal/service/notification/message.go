package notification

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net/url"
	"strings"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/event"
	"ringstore/internal/domain/stream"
)

// GapEventName is the eventName of the record that stands for missing events.
const GapEventName = "Ringstore:Gap"

// Message is the body of a request, in Amazon's event message structure.
type Message struct {
	Records []Record `json:"Records"`
}

// Record is one event. It has either S3 or Gap.
type Record struct {
	EventVersion      string   `json:"eventVersion"`
	EventSource       string   `json:"eventSource"`
	Region            string   `json:"awsRegion"`
	EventTime         string   `json:"eventTime,omitempty"`
	EventName         string   `json:"eventName"`
	UserIdentity      Identity `json:"userIdentity,omitzero"`
	RequestParameters struct {
		SourceIPAddress string `json:"sourceIPAddress"`
	} `json:"requestParameters"`
	ResponseElements struct {
		RequestID string `json:"x-amz-request-id"`
		HostID    string `json:"x-amz-id-2"`
	} `json:"responseElements"`
	S3  Entity `json:"s3,omitzero"`
	Gap *Gap   `json:"gap,omitempty"`
	// Lifecycle is set for a transition.
	Lifecycle struct {
		Transition struct {
			StorageClass string `json:"destinationStorageClass"`
		} `json:"transitionEventData"`
	} `json:"lifecycleEventData,omitzero"`
}

// Identity names a tenant by its ID.
type Identity struct {
	PrincipalID string `json:"principalId"`
}

// Entity names the object of a Record.
type Entity struct {
	SchemaVersion   string `json:"s3SchemaVersion"`
	ConfigurationID string `json:"configurationId"`
	Bucket          struct {
		Name          string   `json:"name"`
		OwnerIdentity Identity `json:"ownerIdentity"`
		ARN           string   `json:"arn"`
	} `json:"bucket"`
	Object struct {
		// Key is encoded like the value of a form field, except for its slashes.
		Key       string `json:"key"`
		Size      *int64 `json:"size,omitempty"`
		ETag      string `json:"eTag,omitempty"`
		VersionID string `json:"versionId,omitempty"`
		Sequencer string `json:"sequencer"`
	} `json:"object"`
}

// Gap is a stream.Gap with the names of its buckets.
type Gap struct {
	ID             string   `json:"id"`
	EventCount     int64    `json:"eventCount"`
	FirstEventTime string   `json:"firstEventTime,omitempty"`
	LastEventTime  string   `json:"lastEventTime,omitempty"`
	Buckets        []string `json:"buckets"`
	IsIncomplete   bool     `json:"incomplete"`
}

func formatTime(unixMilliseconds int64) string {
	if unixMilliseconds == 0 {
		return ""
	}
	return time.UnixMilli(unixMilliseconds).UTC().Format("2006-01-02T15:04:05.000Z")
}

func formatPrincipal(e *event.Event) string {
	switch {
	case e.Type.IsLifecycle():
		return "s3.amazonaws.com"
	case e.Request.ID == "":
		return "unknown"
	case e.Request.Tenant == 0:
		return "Anonymous"
	}
	return e.Request.Tenant.String()
}

func makeRecord(m *catalog.Map, e *event.Event) Record {
	r := Record{EventVersion: "2.1", EventSource: "aws:s3", Region: m.Region, EventTime: formatTime(e.Time), EventName: e.Type.String()}
	if e.Type > event.DeleteMarkerCreated {
		r.EventVersion = "2.3"
	}
	r.UserIdentity.PrincipalID, r.RequestParameters.SourceIPAddress = formatPrincipal(e), e.Request.SourceIP
	r.ResponseElements.RequestID = e.Request.ID
	r.S3.SchemaVersion, r.S3.ConfigurationID = "1.0", e.RuleID
	bucket, object := m.FindBucket(e.Bucket), &r.S3.Object
	r.S3.Bucket.Name, r.S3.Bucket.OwnerIdentity.PrincipalID, r.S3.Bucket.ARN = bucket.Name, bucket.Tenant.String(), "arn:aws:s3:::"+bucket.Name
	object.Key = strings.ReplaceAll(url.QueryEscape(e.Name), "%2F", "/")
	object.ETag, object.VersionID, object.Sequencer = e.Version.ETag, e.Version.ID, fmt.Sprintf("%X", e.Sequencer)
	if bucket.HasSequencerPrefix {
		// Bucket IDs ascend, and no sequencer without a prefix begins with FF.
		object.Sequencer = fmt.Sprintf("FF%016X%s", uint64(bucket.ID), object.Sequencer)
	}
	r.Lifecycle.Transition.StorageClass = e.Version.StorageClass
	if object.ETag != "" {
		object.Size = &e.Version.Size
	}
	return r
}

// encodedMessage is a Message in JSON.
type encodedMessage []byte

func encodeRecords(records ...Record) encodedMessage {
	// Strings, numbers and booleans always encode.
	encoded, _ := json.Marshal(Message{records})
	return encoded
}

// computeID returns the same ID for each repetition of a message.
func (m encodedMessage) computeID() string {
	digest := sha256.Sum256(m)
	return hex.EncodeToString(digest[:16])
}

func encodeEvents(m *catalog.Map, events []event.Event) encodedMessage {
	records := make([]Record, len(events))
	for index := range events {
		records[index] = makeRecord(m, &events[index])
	}
	return encodeRecords(records...)
}

func encodeGap(m *catalog.Map, target *catalog.Target, gap stream.Gap) encodedMessage {
	described := &Gap{
		ID: fmt.Sprintf("%016X", gap.ID), EventCount: gap.EventCount, FirstEventTime: formatTime(gap.FirstTime),
		LastEventTime: formatTime(gap.LastTime), Buckets: []string{}, IsIncomplete: gap.IsIncomplete,
	}
	for _, id := range gap.Buckets {
		if bucket := m.FindBucket(id); bucket == nil {
			described.IsIncomplete = true
		} else if target.PermitsTenant(bucket.Tenant) {
			described.Buckets = append(described.Buckets, bucket.Name)
		}
	}
	return encodeRecords(Record{
		EventVersion: "2.1", EventSource: "ringstore", Region: m.Region, EventTime: described.LastEventTime, EventName: GapEventName,
		Gap: described,
	})
}
