// Package config defines, loads and validates the TOML file of each kind of process.
//
// The tag `toml` names a key, `help` documents it, and `path` marks a value that is relative to the file.
package config

// File is the configuration of one process: *Controller, *Node, *Gateway, *Daemon or *Admin.
type File interface {
	SetCluster(cluster Cluster)
	setDefaults()
	validate(v *validator)
}

// Cluster holds what every process needs to reach its cluster.
type Cluster struct {
	// CredentialsPath also gives the process its role and ID.
	CredentialsPath string `toml:"credentials" path:"" help:"PEM file with the certificate and private key of this process"`
	// Controllers holds the address of the controller with ID i at index i-1.
	Controllers []string `toml:"controllers" help:"HOST:PORT of every controller, in order of ID; later changes are kept beside the credentials"`
}

// SetCluster replaces the keys that all files share.
func (c *Cluster) SetCluster(cluster Cluster) { *c = cluster }

// Process holds the keys of every long-running process.
type Process struct {
	Cluster
	MetricsAddress   string `toml:"metrics_address,omitempty" help:"[HOST]:PORT that serves /metrics (default none)"`
	MetricsTokenPath string `toml:"metrics_token_file,omitempty" path:"" help:"file with the bearer token for metrics_address; required unless that is a loopback address"`
	HasProfiling     bool   `toml:"profiling,omitempty" help:"also serve /debug/pprof/ on metrics_address"`
	MaxThreads       int    `toml:"max_threads,omitempty" help:"threads that run Go code at once (default one per core)"`
	LogLevel         string `toml:"log_level,omitempty" help:"debug, info (default), warn or error"`
	LogFormat        string `toml:"log_format,omitempty" help:"text (default) or json"`
}

// S3 configures the S3 front end of a node or gateway.
type S3 struct {
	S3Address          string   `toml:"s3_address,omitempty" help:"[HOST]:PORT that serves S3"`
	TLSCertificatePath string   `toml:"tls_certificate,omitempty" path:"" help:"PEM certificate chain that makes s3_address serve HTTPS"`
	TLSKeyPath         string   `toml:"tls_key,omitempty" path:"" help:"PEM private key of tls_certificate"`
	ShutdownDelay      string   `toml:"shutdown_delay,omitempty" help:"time between failing /-/ready and closing s3_address after SIGTERM (default 10s)"`
	ShutdownTimeout    string   `toml:"shutdown_timeout,omitempty" help:"further time for the requests in progress (default 1m)"`
	Domains            []string `toml:"domains,omitempty" help:"domains under which BUCKET.DOMAIN addresses a bucket"`
	TrustedProxies     []string `toml:"trusted_proxies,omitempty" help:"CIDR ranges of the proxies whose X-Forwarded-For and X-Forwarded-Proto describe the client (default none)"`
	VaultURL           string   `toml:"vault_url,omitempty" help:"https://HOST:PORT of the Vault or OpenBao server for SSE-KMS (default none)"`
	VaultMount         string   `toml:"vault_mount,omitempty" help:"path of the transit engine at vault_url (default transit)"`
	VaultTokenPath     string   `toml:"vault_token_file,omitempty" path:"" help:"file with the token for vault_url; it is read for each request"`
	VaultAuthorityPath string   `toml:"vault_ca_file,omitempty" path:"" help:"PEM root certificates for vault_url (default the system's)"`
	AccessLogPath      string   `toml:"access_log,omitempty" path:"" help:"file that gets one JSON line for each S3 request (default none)"`
	MaxBufferedBytes   int      `toml:"max_buffered_bytes,omitempty" help:"memory for the object bytes of the S3 requests in progress (default 2147483648)"`
	ReadCacheBytes     int      `toml:"read_cache_bytes,omitempty" help:"memory for popular large objects; a node uses half as much again for small cold ones; negative for none (default 268435456)"`
}

// Controller configures `ringstore controller`.
type Controller struct {
	Process
	RPCAddress          string `toml:"rpc_address" help:"[HOST]:PORT that serves the other processes"`
	DataDirectory       string `toml:"data_directory" path:"" help:"directory of the Raft log and snapshots"`
	AuthorityPath       string `toml:"authority" path:"" help:"PEM file of the certificate authority"`
	MasterKeyPath       string `toml:"master_key,omitempty" path:"" help:"file in which the controller keeps the master key (default master.key beside authority)"`
	CertificateLifetime string `toml:"certificate_lifetime,omitempty" help:"validity of the certificates that this controller issues (default 8760h)"`
}

// Node configures `ringstore node`.
type Node struct {
	Process
	S3
	RPCAddress       string   `toml:"rpc_address" help:"[HOST]:PORT that serves the other processes"`
	StateDirectory   string   `toml:"state_directory" path:"" help:"directory of the cached catalog"`
	MemoryDirectory  string   `toml:"memory_directory,omitempty" path:"" help:"directory on a tmpfs that keeps the log positions of the devices through a crash (default /dev/shm/ringstore-UID)"`
	ReloadSocketPath string   `toml:"reload_socket,omitempty" path:"" help:"Unix socket on which the node serves 'ringstore node reload' (default none)"`
	IndexMemoryBytes int64    `toml:"index_memory_bytes,omitempty" help:"memory for the caches and write buffers of all devices (default 1073741824)"`
	HasGateway       bool     `toml:"gateway" help:"serve S3 on s3_address (default true)"`
	Devices          []Device `toml:"device"`
}

// The bounds of Device.WALBytes. The larger is its default.
const MinWALBytes, MaxWALBytes = 256 << 10, 8 << 20

// Device is one disk of a node.
type Device struct {
	// Name is the device's name in the catalog.
	Name      string `toml:"name"`
	Directory string `toml:"directory" path:""`
	// IndexDirectory is empty if the index is inside Directory.
	IndexDirectory string `toml:"index_directory,omitempty" path:""`
	// CapacityBytes, CacheBytes and WALBytes are 0 for the defaults of the storage engine.
	CapacityBytes int64 `toml:"capacity_bytes,omitempty"`
	CacheBytes    int64 `toml:"cache_bytes,omitempty"`
	WALBytes      int64 `toml:"wal_bytes,omitempty"`
}

// ListDirectories returns Directory, and IndexDirectory if it is set.
func (d Device) ListDirectories() []string {
	if d.IndexDirectory == "" {
		return []string{d.Directory}
	}
	return []string{d.Directory, d.IndexDirectory}
}

// Gateway configures `ringstore gateway`.
type Gateway struct {
	Process
	S3
}

// Daemon configures `ringstore daemon`. The ID in its credentials is that of its node.
type Daemon struct {
	Process
	Roles                    []string `toml:"roles,omitempty" help:"any of replicator, reconstructor, auditor, expirer and purger (default all)"`
	BytesPerSecond           int      `toml:"bytes_per_second,omitempty" help:"limit of the background I/O of all roles (default: 134217728 for the repair of changed keys, and none for other work)"`
	RemovalDelayMilliseconds int      `toml:"removal_delay_ms,omitempty" help:"time between logging a plan of removals and requesting them (default 0)"`
}

// Admin configures the administrative commands.
type Admin struct {
	Cluster
	AuthorityPath string `toml:"authority,omitempty" path:"" help:"PEM file of the certificate authority, for commands that issue credentials"`
}

// The values of Daemon.Roles.
const (
	RoleReplicator    = "replicator"
	RoleReconstructor = "reconstructor"
	RoleAuditor       = "auditor"
	RoleExpirer       = "expirer"
	RolePurger        = "purger"
)

// ListDaemonRoles returns every role of a daemon.
func ListDaemonRoles() []string {
	return []string{RoleReplicator, RoleReconstructor, RoleAuditor, RoleExpirer, RolePurger}
}

func (*Admin) setDefaults() {}

func (p *Process) setDefaults() { p.LogLevel, p.LogFormat = "info", "text" }

func (n *Node) setDefaults() {
	n.Process.setDefaults()
	n.HasGateway = true
}

func (d *Daemon) setDefaults() {
	d.Process.setDefaults()
	d.Roles = ListDaemonRoles()
}
