// The fields of the API's JSON documents that the page uses.

type Health = "ok" | "attention" | "degraded" | "critical";

interface Overview {
  status: ClusterStatus | null;
  summary: string;
  stale: boolean;
  status_age_ms: number;
  error: string;
  rebalance: Rebalance;
  drains?: Drain[];
  traffic?: TrafficPoint[];
  silent_nodes: number;
  rings?: RingMap[];
}

interface ClusterStatus {
  health: Health;
  findings: { severity: Health; code: string; message: string; action: string }[];
  space: { used_bytes: number; capacity_bytes: number };
  cluster_id: string;
  leader_id: number;
  ring_epoch: number;
  reference_time_ms: number;
  nodes_up: number;
  nodes_down: number;
  joint_partitions: number;
  moving_partitions: number;
  held_partitions: number;
  moves_held: boolean;
  redundancy: { unsurveyed_partitions: number; degraded_objects_estimated: boolean };
  fork_evidence?: string;
  state_disputed: boolean;
  removals_paused: boolean;
  refused_removals: number;
  cluster_breaker_tripped: boolean;
  tripped_tenants: number[] | null;
  statistics: Statistics;
  nodes: NodeStatus[] | null;
  controllers: { reachable: boolean; voter: boolean }[] | null;
}

interface Statistics {
  recovering_partitions: number;
  scanning_partitions: number;
  degraded_objects: number;
  lost_objects: number;
  transitions: TransitionBacklog;
}

interface TransitionBacklog {
  versions: number;
  bytes: number;
  remaining_seconds: number;
}

interface Slowness {
  device?: number;
  cause: string;
  delay_ns: number;
  peer_delay_ns: number;
}

interface NodeStatus {
  id: number;
  name: string;
  zone: string;
  address: string;
  down: boolean;
  unreachable: boolean;
  unreachable_peers?: string[];
  slowness?: Slowness[];
  awaits_approval: boolean;
  has_heartbeat: boolean;
  repair: { silent_daemon_roles?: string[]; unserved_daemon_roles?: string[] };
  safe_to_switch_off: boolean;
  statistics: Statistics;
  devices: DeviceStatus[];
}

interface DeviceStatus {
  id: number;
  name: string;
  weight: number;
  offline: boolean;
  declared_lost: boolean;
  out: boolean;
  removed: boolean;
  drained: boolean;
  partitions: number;
  used_bytes: number;
  capacity_bytes: number;
  corrupt_copies: number;
  audited_at_ms: number;
  audit_overdue: boolean;
}

interface Drain {
  done: boolean;
  message: string;
}

interface Rebalance {
  finished: number;
  remaining: number;
  partitions_per_second: number;
}

interface TrafficPoint {
  time_ms: number;
  classes: { requests: number; p50_seconds: number; p99_seconds: number }[];
  server_errors: number;
  received_bytes: number;
  sent_bytes: number;
}

interface RingMap {
  policy: string;
  states: string;
}

interface AffectedPartitions {
  count: number;
  partitions: { name: string; state: number }[];
}

interface PartitionPlacement {
  partition: string;
  placement_epoch: number;
  has_quorum: boolean;
  quorum: string;
  possible_loss?: string;
  current: ListPosition[];
  next?: ListPosition[];
}

interface ListPosition {
  node: string;
  device: string;
  voter: boolean;
  down: boolean;
  voter_state?: "active" | "recovering" | "lost data" | "silent";
  awaited?: boolean;
}

interface ObjectLocation {
  bucket: string;
  key: string;
  policy: string;
  partition: number;
  moving: boolean;
  health: "complete" | "misplaced" | "degraded" | "unavailable" | "lost";
  extents: number;
  get_status: number;
  get_answer: string;
  noncurrent_versions: number;
  open_uploads: number;
  storage_class?: string;
  cold_partition?: number;
  verified_copies: number;
  expected_copies: number;
  copies: StoredCopy[];
  missing_copies: StoredCopy[];
  record_nodes: string[];
  silent_nodes: string[];
}

interface StoredCopy {
  node: string;
  device: string;
  role: string;
  fragment_index: number | null;
  state: "verified" | "partial" | "corrupt" | "missing" | "silent";
  extents: number;
  expected_extents: number;
}

interface Daemon {
  node: string;
  error?: string;
  daemon: { ring_epoch: number; lease_token: number; jobs: DaemonJob[] | null };
  daemon_seen_at_ms: number;
  counts: Partial<Record<string, number>> | null;
}

interface DaemonJob {
  role: string;
  job: string;
  last_pass_at_ms: number;
  passes: number;
  last_error?: string;
  removed: number;
}

interface RemovalLog {
  entries: RemovalEntry[];
  complete_since: string | null;
  unsearched_buckets: number;
  silent_nodes: string[];
}

interface RemovalEntry {
  time: string;
  node: string;
  action: string;
  reason: string;
  partition?: string;
  bucket?: string;
  key?: string;
  blob?: string;
  ring_epoch?: number;
  lease_token?: number;
  evidence_version?: string;
  detail?: string;
}

/** The document of each GET endpoint. */
interface Documents {
  overview: Overview;
  partition: PartitionPlacement;
  "node/partitions": AffectedPartitions;
  object: ObjectLocation;
  daemons: Daemon[];
  "removals/log": RemovalLog;
}

/** A child of an element. A string or number becomes a text node, and false or undefined is omitted. */
type Content = Node | string | number | false | undefined;

/** The CSS class that selects a colour. */
type Severity = Health | "moving" | "neutral";
