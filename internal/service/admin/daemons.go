package admin

import (
	"cmp"
	"context"
	"encoding/hex"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/jobs"
	"ringstore/internal/domain/removal"
	"ringstore/internal/replication/blob"
	"ringstore/internal/transport/rpc"
)

const (
	nodeQueryConcurrency = 32
	// maxQueriedBucketCount bounds the buckets of one name whose entries are searched. Each makes every node read its log.
	maxQueriedBucketCount = 8
)

// Daemon is what a node knows of its daemon and of its own removals.
type Daemon struct {
	Node string `json:"node"`
	// Error is set if the node did not answer.
	Error string `json:"error,omitempty"`
	jobs.NodeStatus
}

func hasUndrainedDevice(m *catalog.Map, node *catalog.Node) bool {
	return slices.ContainsFunc(m.ListNodeDevices(node.ID), func(device *catalog.Device) bool { return !device.IsDrained })
}

func needsDaemon(m *catalog.Map, node *catalog.Node) bool {
	return !node.IsRevoked && hasUndrainedDevice(m, node)
}

// queryNodes calls query for each node for which isSelected holds.
func queryNodes[Result any](
	environment catalog.Environment, isSelected func(*catalog.Map, *catalog.Node) bool, query func(jobs.Client) (Result, error),
) (nodes []*catalog.Node, results []Result, errs []error) {
	m := environment.Maps.Current()
	for node := range m.AllNodes() {
		if isSelected(m, node) {
			nodes = append(nodes, node)
		}
	}
	results, errs = make([]Result, len(nodes)), make([]error, len(nodes))
	sched.ForEach(environment.Runtime, len(nodes), nodeQueryConcurrency, func(index int) {
		if node := nodes[index]; node.IsDown {
			errs[index] = rpc.Errorf(rpc.CodeUnreachable, "node=%q is down", node.Name)
		} else {
			results[index], errs[index] = query(jobs.Client{Environment: environment, Node: node.ID})
		}
	})
	return nodes, results, errs
}

// ListDaemons asks every node for the ring epoch and the last passes of its daemon.
func (c *Client) ListDaemons(ctx context.Context) ([]Daemon, error) {
	connection, err := c.connectForQuery(ctx)
	if err != nil {
		return nil, err
	}
	nodes, statuses, errs := queryNodes(connection.Environment, needsDaemon, jobs.Client.GetStatus)
	daemons := make([]Daemon, len(nodes))
	for index, node := range nodes {
		daemons[index].Node = node.Name
		if errs[index] != nil {
			daemons[index].Error = errs[index].Error()
		} else {
			daemons[index].NodeStatus = *statuses[index]
		}
	}
	return daemons, nil
}

// RemovalQuery selects entries of the removal log. An empty field matches all. Key requires Bucket.
type RemovalQuery struct {
	Node, Bucket, Key string
	Action            removal.Action
	Reason            removal.Reason
	// Limit is the number of newest entries to return, from 1 to removal.MaxLogLimit.
	Limit int
}

// RemovalLog holds entries of the logs of all nodes, oldest first.
type RemovalLog struct {
	Entries     []RemovalEntry `json:"entries"`
	SilentNodes []string       `json:"silent_nodes"`
	// CompleteSince is the time after which no node that answered has dropped an entry, or nil if none ever has.
	CompleteSince *time.Time `json:"complete_since"`
	// ClassCompleteSince holds that time for each of the removal.LogClasses that has dropped entries.
	ClassCompleteSince map[string]time.Time `json:"complete_since_by_class"`
	// UnsearchedBucketCount counts the oldest deleted buckets of the queried name, whose entries are omitted.
	UnsearchedBucketCount int `json:"unsearched_buckets"`
}

// RemovalEntry is a removal.Entry with names in place of IDs.
type RemovalEntry struct {
	Time       time.Time        `json:"time"`
	Node       string           `json:"node"`
	Action     removal.Action   `json:"action"`
	Reason     removal.Reason   `json:"reason"`
	Device     ring.DeviceID    `json:"device_id,omitempty"`
	DeviceName string           `json:"device,omitempty"`
	Partition  string           `json:"partition,omitempty"`
	Bucket     string           `json:"bucket,omitempty"`
	BucketID   catalog.BucketID `json:"bucket_id,omitempty"`
	Key        string           `json:"key,omitempty"`
	Blob       string           `json:"blob,omitempty"`
	Epoch      ring.Epoch       `json:"ring_epoch,omitempty"`
	LeaseToken uint64           `json:"lease_token,omitempty"`
	// Version is that of the chosen record, or the checkpoint, that was the evidence.
	Version string `json:"evidence_version,omitempty"`
	Detail  string `json:"detail,omitempty"`
}

// QueryRemovalLog merges the logs of the nodes.
func (c *Client) QueryRemovalLog(ctx context.Context, query RemovalQuery) (*RemovalLog, error) {
	connection, err := c.connectForQuery(ctx)
	if err != nil {
		return nil, err
	}
	m, clusterTime := connection.Follower.Current(), connection.Follower.ClusterTime()
	queries, err := query.resolveNames(m)
	if err != nil {
		return nil, err
	}
	resolved := queries[0]
	log := &RemovalLog{Entries: []RemovalEntry{}, SilentNodes: []string{}, ClassCompleteSince: map[string]time.Time{}}
	log.UnsearchedBucketCount = max(len(queries)-maxQueriedBucketCount, 0)
	hasRemovedDevice := func(node *catalog.Node) bool {
		return slices.ContainsFunc(m.ListNodeDevices(node.ID), func(device *catalog.Device) bool { return device.IsRemoved })
	}
	origin := m.FindNode(resolved.Origin)
	asksAllNodes := origin == nil || hasRemovedDevice(origin)
	var entries []removal.Entry
	// Entries move away from removed devices, so those answer first.
	for _, isSender := range []bool{true, false} {
		isSelected := func(m *catalog.Map, node *catalog.Node) bool {
			// A drained node has logged removals too. They have expired only once it has been down for the whole retention.
			hasExpired := node.IsDown && node.DownSince < m.TimeGaps.Subtract(clusterTime, m.Settings.RemovalLogRetention).UnixMilli()
			return hasRemovedDevice(node) == isSender && (node.ID == resolved.Origin || asksAllNodes && (!hasExpired || hasUndrainedDevice(m, node)))
		}
		nodes, pages, errs := queryNodes(connection.Environment, isSelected, func(node jobs.Client) (held []*removal.LogPage, _ error) {
			for _, bucketQuery := range queries[log.UnsearchedBucketCount:] {
				page, err := removal.Client(node).QueryLog(bucketQuery)
				if err != nil {
					return nil, err
				}
				held = append(held, page)
			}
			return held, nil
		})
		for index, node := range nodes {
			if errs[index] != nil {
				log.SilentNodes = append(log.SilentNodes, node.Name)
				continue
			}
			for _, page := range pages[index] {
				log.mergeCompleteSince(page)
				entries = mergeEntries(entries, node.ID, page.Entries, query.Limit)
			}
		}
	}
	for _, entry := range entries {
		log.Entries = append(log.Entries, describeRemovalEntry(connection.Follower.Current(), entry))
	}
	return log, nil
}

// mergeEntries returns the newest limit of merged and the entries that node holds, each with its Origin. It omits an adopted entry
// that it already has, because a transfer can leave it on two devices.
func mergeEntries(merged []removal.Entry, node ring.NodeID, held []removal.Entry, limit int) []removal.Entry {
	isMerged := map[removal.Entry]bool{}
	for _, entry := range merged {
		isMerged[entry] = true
	}
	for _, entry := range held {
		isAdopted := entry.Origin != 0
		entry.Origin = cmp.Or(entry.Origin, node)
		if !isAdopted || !isMerged[entry] {
			merged, isMerged[entry] = append(merged, entry), true
		}
	}
	slices.SortStableFunc(merged, func(a, b removal.Entry) int { return cmp.Compare(a.Time, b.Time) })
	return slices.Delete(merged, 0, max(len(merged)-limit, 0))
}

func (l *RemovalLog) mergeCompleteSince(page *removal.LogPage) {
	for index, class := range removal.LogClasses {
		since := time.UnixMilli(page.CompleteSince[index]).UTC()
		if page.CompleteSince[index] == 0 || !since.After(l.ClassCompleteSince[class]) {
			continue
		}
		l.ClassCompleteSince[class] = since
		if l.CompleteSince == nil || since.After(*l.CompleteSince) {
			l.CompleteSince = &since
		}
	}
}

// resolveNames returns one query for each bucket that has had the name, oldest first, or a single one without a name.
func (q RemovalQuery) resolveNames(m *catalog.Map) (queries []removal.LogQuery, _ error) {
	var buckets []catalog.BucketID
	for bucket := range m.AllBuckets() {
		if q.Bucket != "" && bucket.Name == q.Bucket {
			buckets = append(buckets, bucket.ID)
		}
	}
	if len(buckets) == 0 {
		buckets = []catalog.BucketID{0}
	}
	for _, bucket := range buckets {
		resolved, err := q.resolveForBucket(m, bucket)
		if err != nil {
			return nil, err
		}
		queries = append(queries, resolved)
	}
	return queries, nil
}

func (q RemovalQuery) resolveForBucket(m *catalog.Map, bucket catalog.BucketID) (removal.LogQuery, error) {
	resolved := removal.LogQuery{Action: q.Action, Reason: q.Reason, Limit: q.Limit, Bucket: bucket}
	if node := m.FindNodeByName(q.Node); node != nil {
		resolved.Origin = node.ID
	}
	switch {
	case q.Node != "" && resolved.Origin == 0:
		return resolved, rpc.Errorf(rpc.CodeNotFound, "node=%q does not exist", q.Node)
	case q.Bucket != "" && resolved.Bucket == 0:
		return resolved, rpc.Errorf(rpc.CodeNotFound, "bucket=%q has never existed", q.Bucket)
	case q.Key != "" && q.Bucket == "":
		return resolved, rpc.Errorf(rpc.CodeInvalid, "key=%q needs a bucket", q.Key)
	case q.Key != "":
		resolved.Key = catalog.MakeObjectKey(resolved.Bucket, q.Key)
	}
	return resolved, resolved.Validate()
}

// deviceListPattern matches the IDs in the evidence of an entry, such as "confirmed by devices=[1 2 3]".
var deviceListPattern = regexp.MustCompile(`devices=\[[0-9 ]+\]`)

// nameDevices replaces each listed device ID in detail with NODE/DEVICE.
func nameDevices(m *catalog.Map, detail string) string {
	return deviceListPattern.ReplaceAllStringFunc(detail, func(list string) string {
		names := strings.Fields(list[len("devices=[") : len(list)-1])
		for index, text := range names {
			id, err := strconv.ParseUint(text, 10, 32)
			if device := m.FindDevice(ring.DeviceID(id)); err == nil && device != nil {
				names[index] = m.FindNode(device.Node).Name + "/" + device.Name
			}
		}
		return "devices=[" + strings.Join(names, " ") + "]"
	})
}

func describeRemovalEntry(m *catalog.Map, entry removal.Entry) RemovalEntry {
	described := RemovalEntry{
		Time: time.UnixMilli(entry.Time).UTC(), Action: entry.Action, Reason: entry.Reason, Device: entry.Device,
		BucketID: entry.Bucket, Epoch: entry.Epoch, LeaseToken: entry.LeaseToken, Detail: nameDevices(m, entry.Detail),
	}
	if node := m.FindNode(entry.Origin); node != nil {
		described.Node = node.Name
	}
	if device := m.FindDevice(entry.Device); device != nil {
		described.DeviceName = device.Name
	}
	if entry.Device != 0 {
		described.Partition = entry.Partition.String()
	}
	if bucket := m.FindBucket(entry.Bucket); bucket != nil {
		described.Bucket = bucket.Name
	}
	if kind := entry.Key.Kind(); kind == catalog.KindObject {
		described.Key = entry.Key.Name()
	} else if entry.Key != "" {
		described.Key = entry.Key.String()
	}
	if entry.Blob != (blob.ID{}) {
		described.Blob = hex.EncodeToString(entry.Blob[:])
	}
	if !entry.Version.IsZero() {
		described.Version = entry.Version.String()
	}
	return described
}
