package register

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/transport/rpc"
)

// One voter of a read, the source, returns the record. The others may return only the version in their table. That is their vote,
// unless it belongs to another key with the same fingerprint. Such a version equals no version of this key, so it changes the result
// of the read rules only if it wins. A read therefore returns a winner only with a record that a voter has read under the full key.

var (
	fallbackCounter = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "ringstore_read_fallbacks_total", Help: "Further requests of reads whose source has not returned the winning record.",
	}, []string{"step"})
	fetchFallbackCounter, probeFallbackCounter = fallbackCounter.WithLabelValues("fetch"), fallbackCounter.WithLabelValues("probe")
)

// mayOmitRecords reports whether the voters other than source may answer from their tables.
func (a *readAttempt) mayOmitRecords(source ring.DeviceID, hedge *quorum.Hedge) bool {
	return source != 0 && !a.needsAllRecords && !hedge.IsSlow(source) &&
		a.client.environment.Maps.Current().ClusterVersion.Permits(rpc.GateVersion6)
}

func isOmitted(v view) bool { return v.omittedBy != 0 }

// fetchOmittedRecords asks the voter of the first omitted winner for all winners that it has omitted. It adds to its reply
// those that still have their version. It gives up when the request is late.
func (a *readAttempt) fetchOmittedRecords(keys []catalog.Key, views []view, replies quorum.Votes[*readReply], hedge *quorum.Hedge) {
	fetchFallbackCounter.Inc()
	environment, device := a.client.environment, views[slices.IndexFunc(views, isOmitted)].omittedBy
	m := environment.Maps.Current()
	request := a.makeProbe(m, device, nil)
	request.WithBlob = a.options.WithBlob && a.placement.Partition.Policy() == ring.Hot
	var keyIndexes []int
	for index, v := range views {
		if v.omittedBy == device {
			request.Keys, keyIndexes = append(request.Keys, keys[index]), append(keyIndexes, index)
		}
	}
	fanout := &quorum.Fanout[*readRequest, *readReply]{
		Environment: environment, Method: probeMethod, Deadline: a.deadline, Hedge: hedge, BlobSource: device, ReplacementCount: 1,
	}
	fanout.Send(0, m, device, &request, environment.Runtime.Now())
	fanout.Wait(1, a.deadline)
	fetched, _ := fanout.Result(0)
	if fanout.State(0) != quorum.Succeeded || len(fetched.Records) != len(keyIndexes) {
		return
	}
	vote := replies.Find(device).Reply
	vote.Copy = fetched.Copy
	for position, index := range keyIndexes {
		// The contents of a version never change, so the vote stays one snapshot.
		if held := fetched.Records[position]; held.Version == vote.Records[index].Version {
			held.IsChosen = held.IsChosen || vote.Records[index].IsChosen
			vote.Records[index] = held
		}
	}
}

// evaluateProbes applies the read rules to replies. Unless isComplete is set, a winner lacks its record.
func (a *readAttempt) evaluateProbes(
	keys []catalog.Key, replies quorum.Votes[*readReply], hedge *quorum.Hedge,
) (views []view, isComplete bool, err error) {
	views, err = appendViews(a.singleView[:0], a.placement, replies, len(keys))
	if err == nil && slices.ContainsFunc(views, isOmitted) {
		a.fetchOmittedRecords(keys, views, replies, hedge)
		views, err = appendViews(a.singleView[:0], a.placement, replies, len(keys))
	}
	return views, !slices.ContainsFunc(views, isOmitted), err
}
