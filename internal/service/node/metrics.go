package node

import (
	"context"
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"ringstore/internal/base/telemetry"
	"ringstore/internal/cluster/activity"
	"ringstore/internal/cluster/keyring"
	"ringstore/internal/cluster/member"
	"ringstore/internal/cluster/trace"
	"ringstore/internal/domain/listing"
	"ringstore/internal/domain/repair"
	"ringstore/internal/replication/register"
	"ringstore/internal/service/s3"
	"ringstore/internal/transport/rpc"
)

var (
	logWriteDuration = promauto.NewHistogramVec(prometheus.HistogramOpts{
		Name: "ringstore_storage_log_write_duration_seconds", Help: "Time to write and sync one group of batches.",
		Buckets: prometheus.ExponentialBuckets(0.0000625, 2, 18),
	}, []string{"device"})
	logWriteBytes = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "ringstore_storage_committed_bytes_total", Help: "Bytes of committed batches and their blob files, compaction included.",
	}, []string{"device"})
)

func newCommitObserver(deviceName string) func(time.Duration, int) {
	durations, bytes := logWriteDuration.WithLabelValues(deviceName), logWriteBytes.WithLabelValues(deviceName)
	return func(duration time.Duration, byteCount int) {
		durations.Observe(duration.Seconds())
		bytes.Add(float64(byteCount))
	}
}

// monitor reads the state of a node's components for probes, scrapes and the web console.
type monitor struct {
	connection *member.Connection
	devices    *deviceManager
	records    *register.Server
	repairs    *repair.Server
	feeder     *listing.Feeder
	// keys is nil without a gateway.
	keys *keyring.Cache
}

func (m monitor) start(ctx context.Context, mux *rpc.Mux) (stop func()) {
	activity.RegisterHandlers(mux, m.reportActivity)
	trace.Process.RegisterHandlers(mux)
	telemetry.SetReadinessCheck(ctx, m.checkReadiness)
	return telemetry.RegisterSource(m.collectMetrics)
}

func (m monitor) checkReadiness() error {
	if err := m.connection.CheckAccepted(); err != nil {
		return err
	}
	if m.keys != nil {
		if err := m.keys.CheckCurrentKey(); err != nil {
			return err
		}
	}
	if count := m.records.CountInitialRecoveries(); count > 0 {
		return fmt.Errorf("recovering_partitions=%d", count)
	}
	return m.connection.Follower.CheckStateDirectory()
}

func (m monitor) reportActivity() *activity.Report {
	repairing, lost := m.repairs.ListIncompletePartitions()
	return &activity.Report{Traffic: s3.SumTraffic(), Repairing: repairing, Lost: lost}
}

func (m monitor) collectMetrics(samples telemetry.Samples) {
	m.connection.CollectMetrics(samples)
	statistics := m.records.Statistics()
	samples.AddCounter("register_ballots_total", "Ballots with which this node became a partition's coordinator.", statistics.BallotCount)
	samples.AddCounter("register_reproposals_total", "Records that were proposed again because their outcome was unknown.",
		statistics.ReproposalCount)
	samples.AddCounter("register_checkpoints_total", "Checkpoints that this node took as coordinator.", statistics.CheckpointCount)
	samples.AddCounter("register_installs_total", "Whole partitions that this node copied to replicas behind the checkpoint.",
		statistics.InstallCount)
	samples.AddCounter("register_recoveries_total", "Replicas that became voters again after a start.", statistics.RecoveryCount)
	samples.AddGauge("register_recovering_partitions", "Replicas that do not vote yet.", float64(statistics.RecoveringCount))
	tableBytes, missingTableCount := m.records.MeasureVersionTables()
	samples.AddGauge("register_version_table_bytes", "Memory of the version tables.", float64(tableBytes))
	samples.AddGauge("register_missing_version_tables", "Replicas that read the index for every request, because they have no version table.",
		float64(missingTableCount))
	samples.AddGauge("listing_backlog_changes", "Changes that are not yet durable in the listing index.", float64(m.feeder.Backlog()))
	samples.AddFlag("listing_backlogged", "Whether the listing backlog is large enough to refuse writes.", m.feeder.IsBacklogged())
	m.collectPlainCopyMetrics(samples)
	m.repairs.Budget.CollectMetrics(samples)
	m.devices.services.collectEventMetrics(m.connection.Follower.Current(), samples)
	for _, setting := range m.devices.listSettings() {
		d, deviceSamples := m.devices.findRunning(setting.Name), samples.WithLabel("device", setting.Name)
		deviceSamples.AddFlag("storage_offline", "Whether the device has failed, is stopped or did not open.", d == nil || d.hasFailed())
		if d != nil {
			d.collectMetrics(deviceSamples)
		}
	}
}

func (m monitor) collectPlainCopyMetrics(samples telemetry.Samples) {
	var hitCount, size int
	for _, disk := range m.devices.disks.ListDisks() {
		statistics := disk.Blobs.PlainCopyStatistics()
		hitCount, size = hitCount+statistics.HitCount, size+statistics.Size
	}
	samples.AddCounter("plain_copy_hits_total", "Small cold objects that a probe returned from memory.", uint64(hitCount))
	samples.AddGauge("plain_copy_bytes", "Memory that the plain copies of small cold objects occupy.", float64(size))
}

func (d *device) collectMetrics(samples telemetry.Samples) {
	status := d.store.Status()
	samples.AddCounter("storage_batches_total", "Batches that are durable, since the device was formatted.", status.Sequence)
	samples.AddGauge("storage_used_bytes", "Disk space that the device uses.", float64(status.UsedBytes))
	samples.AddGauge("storage_free_bytes", "Disk space that the device can still use.", float64(status.FreeBytes))
	samples.AddFlag("storage_full", "Whether the device refuses writes for lack of space.", status.IsFull)
}
