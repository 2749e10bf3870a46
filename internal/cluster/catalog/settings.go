package catalog

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"ringstore/internal/transport/rpc"
)

//go:generate go tool msgp -file settings.go -io=false -tests=false
//msgp:ignore SettingDescription

// Settings holds the cluster-wide parameters. Describe documents each of them.
type Settings struct {
	NodeDownAfter      time.Duration
	NodeOutAfter       time.Duration
	RevokeAfter        time.Duration
	RepairAfter        time.Duration
	CheckpointInterval time.Duration
	TombstoneRetention time.Duration
	TrashRetention     time.Duration
	PurgeGrace         time.Duration
	LifecycleDay       time.Duration
	OrphanAge          time.Duration

	MoveLimit       int64
	DeviceMoveLimit int64
	MaxOutPercent   int64

	TenantBucketLimit  int64
	TenantCatalogBytes int64

	TenantBreakerPercent  int64
	TenantBreakerMinimum  int64
	ClusterBreakerPercent int64
	ClusterBreakerMinimum int64

	TenantBreakerMinimumGiB  int64
	ClusterBreakerMinimumGiB int64
	DailyExpiryPercent       int64

	RemovalLogRetention time.Duration
	RemovalLogMiB       int64

	AuditPeriod time.Duration

	// AcceptedRestoreRevision needs rpc.GateVersion6.
	AcceptedRestoreRevision int64 `msg:",omitempty"`

	// RepairReductionPercent is 100 minus GetRepairSharePercent, so that earlier catalogs have the default. It needs rpc.GateVersion6.
	RepairReductionPercent int64 `msg:",omitempty"`

	// HotDeviceClass and ColdDeviceClass are changed with the membership, and not by Set. See GetDeviceClass.
	HotDeviceClass  string `msg:",omitempty"`
	ColdDeviceClass string `msg:",omitempty"`
}

// AcceptedRestoreSetting is the name of Settings.AcceptedRestoreRevision.
const AcceptedRestoreSetting = "accepted-restore-revision"

// SettingDescription is one setting in the form that Settings.Set accepts.
type SettingDescription struct {
	Name    string `json:"name"`
	Value   string `json:"value"`
	Summary string `json:"summary"`
}

const (
	day                = 24 * time.Hour
	maxSettingDuration = 3650 * day
	maxSettingCount    = 1 << 40
	maxSettingSize     = 1 << 30
)

// DefaultSettings returns the settings of a new cluster.
func DefaultSettings() Settings {
	return Settings{
		NodeDownAfter:         5 * time.Second,
		NodeOutAfter:          30 * time.Minute,
		RevokeAfter:           10 * time.Minute,
		RepairAfter:           5 * time.Minute,
		CheckpointInterval:    30 * time.Second,
		TombstoneRetention:    7 * day,
		TrashRetention:        3 * day,
		PurgeGrace:            3 * day,
		LifecycleDay:          day,
		OrphanAge:             day,
		MoveLimit:             4096,
		DeviceMoveLimit:       64,
		MaxOutPercent:         20,
		TenantBucketLimit:     10_000,
		TenantCatalogBytes:    16 << 20,
		TenantBreakerPercent:  10,
		TenantBreakerMinimum:  10_000,
		ClusterBreakerPercent: 2,
		ClusterBreakerMinimum: 100_000,

		TenantBreakerMinimumGiB:  100,
		ClusterBreakerMinimumGiB: 1024,
		DailyExpiryPercent:       10,

		RemovalLogRetention: 30 * day,
		RemovalLogMiB:       1024,

		AuditPeriod: 30 * day,
	}
}

// RepairShareSetting is the name of GetRepairSharePercent for Set.
const RepairShareSetting = "repair-share-percent"

// GetRepairSharePercent returns the part of each node's processors that repair may take. 0 pauses the moves.
func (s Settings) GetRepairSharePercent() int64 { return 100 - s.RepairReductionPercent }

// maxIntervalFactor bounds the result of ScaleCheckpointInterval.
const maxIntervalFactor = 4

// ScaleCheckpointInterval returns the interval at which a job with partitionCount pending partitions
// visits maxCount of them per CheckpointInterval. A visit costs the same requests for one change as for hundreds.
func (s Settings) ScaleCheckpointInterval(partitionCount, maxCount int) time.Duration {
	return s.CheckpointInterval / time.Duration(maxCount) * time.Duration(min(max(partitionCount, maxCount), maxIntervalFactor*maxCount))
}

// Background work on few changes waits for more, with which it shares its requests. It waits for a number of checkpoint
// intervals, and for at most 1/deferralRetentionDivisor of the retention that it prolongs.
const (
	deferralIntervalCount      = 20
	trashDeferralIntervalCount = 120
	deferralRetentionDivisor   = 8
)

// GetCheckpointDeferral returns how long a partition with few changes may wait for its checkpoint.
func (s Settings) GetCheckpointDeferral() time.Duration {
	return min(deferralIntervalCount*s.CheckpointInterval, s.TombstoneRetention/deferralRetentionDivisor)
}

// GetGarbageDeferral returns how long a retired blob may wait to enter the trash. Its tombstone outlasts that.
func (s Settings) GetGarbageDeferral() time.Duration {
	return min(s.GetCheckpointDeferral(), s.TrashRetention/deferralRetentionDivisor)
}

// GetTrashDeferral returns how long a blob may stay in the trash after its retention.
func (s Settings) GetTrashDeferral() time.Duration {
	return min(trashDeferralIntervalCount*s.CheckpointInterval, s.TrashRetention/deferralRetentionDivisor)
}

type settingField struct {
	name, summary string
	format        func() string
	parse         func(text string) error
}

func bindSetting[T time.Duration | int64](
	name string, field *T, minimum, maximum T, summary, syntax string, parse func(string) (T, error),
) settingField {
	return settingField{name, summary, func() string { return fmt.Sprint(*field) }, func(text string) error {
		value, err := parse(text)
		if err != nil || value < minimum || value > maximum {
			return rpc.Errorf(rpc.CodeInvalid, "setting %s=%q: expected %s from %v to %v", name, text, syntax, minimum, maximum)
		}
		*field = value
		return nil
	}}
}

func bindDuration(name string, field *time.Duration, minimum time.Duration, summary string) settingField {
	return bindSetting(name, field, minimum, maxSettingDuration, summary, "a duration (such as 90s or 72h)", time.ParseDuration)
}

func bindCount(name string, field *int64, minimum, maximum int64, summary string) settingField {
	return bindSetting(name, field, minimum, maximum, summary, "an integer", func(text string) (int64, error) {
		return strconv.ParseInt(text, 10, 64)
	})
}

// bindComplement binds a percentage of which field holds the rest.
func bindComplement(name string, field *int64, summary string) settingField {
	percent := 100 - *field
	bound := bindCount(name, &percent, 0, 100, summary)
	parse := bound.parse
	bound.parse = func(text string) error {
		err := parse(text)
		*field = 100 - percent
		return err
	}
	return bound
}

func (s *Settings) bindFields() []settingField {
	return []settingField{
		bindDuration("node-down-after", &s.NodeDownAfter, 2*time.Second, "time without a heartbeat after which a node is marked down"),
		bindDuration("node-out-after", &s.NodeOutAfter, time.Millisecond, "time that a device stays down before its partitions move away"),
		bindDuration("revoke-after", &s.RevokeAfter, 0,
			"time for which a removed node keeps its credentials once it is drained, or down without partitions"),
		bindDuration("repair-after", &s.RepairAfter, 0, "time that a device stays down before its older objects are copied to handoffs"),
		bindDuration("checkpoint-interval", &s.CheckpointInterval, time.Millisecond,
			"time after which the unconfirmed writes of a partition are surveyed; its checkpoint may wait 20 times as long"),
		bindDuration("audit-period", &s.AuditPeriod, time.Minute, "time in which every stored copy is read and verified"),
		bindDuration("tombstone-retention", &s.TombstoneRetention, 0, "minimum age of a tombstone that is reclaimed"),
		bindDuration("trash-retention", &s.TrashRetention, 0, "time that a removed blob stays in the trash"),
		bindDuration("purge-grace", &s.PurgeGrace, 0, "time between a purge order and the first removal"),
		bindDuration("lifecycle-day", &s.LifecycleDay, time.Millisecond, "length of a day in lifecycle rules"),
		bindDuration("orphan-age", &s.OrphanAge, 0, "minimum age of an unreferenced blob that is collected"),
		bindCount("move-limit", &s.MoveLimit, 1, maxSettingCount, "partitions that move at once in the cluster"),
		bindCount("device-move-limit", &s.DeviceMoveLimit, 1, maxSettingCount, "partitions that move to one device at once"),
		bindComplement(RepairShareSetting, &s.RepairReductionPercent,
			"share of each node's processors that repair and moves may take, except for objects without a margin; 0 pauses the moves"),
		bindCount("max-out-percent", &s.MaxOutPercent, 0, 100, "share of devices that may be down for automatic move-out to continue"),
		bindCount("tenant-bucket-limit", &s.TenantBucketLimit, 1, maxSettingCount, "buckets that one tenant may have"),
		bindCount("tenant-catalog-bytes", &s.TenantCatalogBytes, 1, maxSettingCount, "bytes of bucket entries and documents of one tenant"),
		bindCount("tenant-breaker-percent", &s.TenantBreakerPercent, 0, 100,
			"share of a tenant's objects and bytes that expiry, purge and orphan collection may remove per hour"),
		bindCount("tenant-breaker-minimum", &s.TenantBreakerMinimum, 0, maxSettingCount, "removals per hour that never trip a tenant's breaker"),
		bindCount("cluster-breaker-percent", &s.ClusterBreakerPercent, 0, 100,
			"share of all objects and bytes that expiry, purge and orphan collection may remove per hour"),
		bindCount("cluster-breaker-minimum", &s.ClusterBreakerMinimum, 0, maxSettingCount,
			"removals per hour that never trip the cluster's breaker"),
		bindCount("tenant-breaker-minimum-gib", &s.TenantBreakerMinimumGiB, 0, maxSettingSize,
			"GiB removed per hour that never trip a tenant's breaker"),
		bindCount("cluster-breaker-minimum-gib", &s.ClusterBreakerMinimumGiB, 0, maxSettingSize,
			"GiB removed per hour that never trip the cluster's breaker"),
		bindCount("daily-expiry-percent", &s.DailyExpiryPercent, 0, 100, "share of the objects and bytes that may expire on schedule per day"),
		bindDuration("removal-log-retention", &s.RemovalLogRetention, time.Second, "time for which the removals log keeps an entry"),
		bindCount("removal-log-mib", &s.RemovalLogMiB, 1, maxSettingSize, "MiB of the removals log on each device, up to 1% of the device"),
		bindCount(AcceptedRestoreSetting, &s.AcceptedRestoreRevision, 0, math.MaxInt64,
			"revision since a forced restore, under which disks start although its backup lacks a restore or rebuild that they have seen"),
	}
}

// Set parses value into the setting name. After an error, s is unchanged.
func (s *Settings) Set(name, value string) error {
	var names []string
	for _, field := range s.bindFields() {
		if field.name == name {
			return field.parse(value)
		}
		names = append(names, field.name)
	}
	return rpc.Errorf(rpc.CodeInvalid, "unknown setting %q: expected one of %s", name, strings.Join(names, ", "))
}

// WithAssignments returns s with the assignments, each of the form NAME=VALUE, applied in order.
func (s *Settings) WithAssignments(assignments []string) (Settings, error) {
	updated := *s
	for _, assignment := range assignments {
		name, value, found := strings.Cut(assignment, "=")
		if !found {
			return *s, rpc.Errorf(rpc.CodeInvalid, "setting %q: expected NAME=VALUE", assignment)
		}
		if err := updated.Set(name, value); err != nil {
			return *s, err
		}
	}
	return updated, nil
}

// Describe returns every setting with its current value.
func (s *Settings) Describe() []SettingDescription {
	var descriptions []SettingDescription
	for _, field := range s.bindFields() {
		descriptions = append(descriptions, SettingDescription{field.name, field.format(), field.summary})
	}
	return descriptions
}
