package config

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

const maxThreadCount = 4096

// maxMemoryBytes bounds the memory settings, from which table sizes and shares are computed.
const maxMemoryBytes = 1 << 40

var domainPattern = regexp.MustCompile(`^[a-z0-9-]+(\.[a-z0-9-]+)*$`)

// hostNamePattern also matches the empty host of a listen address.
var hostNamePattern = regexp.MustCompile(`^[\w.-]*$`)

// validator collects the errors of one file.
type validator struct {
	path string
	// origins maps a key, such as "device[0].name", to the line, variable or flag that set it.
	origins map[string]string
	errs    []error
	// isTemplate means that the keys that the cluster supplies are still missing.
	isTemplate bool
}

func (v *validator) validateFile(file File) error {
	file.validate(v)
	return errors.Join(v.errs...)
}

func (v *validator) checkValue(isValid bool, key, format string, arguments ...any) bool {
	if !isValid {
		origin, found := v.origins[key]
		if table, _, _ := strings.Cut(key, "."); !found {
			origin, found = v.origins[table]
			if !found {
				origin = v.path
			}
		}
		v.errs = append(v.errs, fmt.Errorf("%s: %s: %s", origin, key, fmt.Sprintf(format, arguments...)))
	}
	return isValid
}

func (v *validator) checkRequired(key, value string) bool {
	return v.checkValue(value != "", key, "a value is required")
}

func (v *validator) checkChoice(key, value string, choices ...string) {
	v.checkValue(slices.Contains(choices, value), key, "%q is not one of %s", value, strings.Join(choices, ", "))
}

func (v *validator) checkListenAddress(key, address string) {
	if v.checkRequired(key, address) {
		_, isValid := parseHost(address)
		v.checkValue(isValid, key, "%q is not [HOST]:PORT with a port from 1 to 65535, and without spaces", address)
	}
}

func parseHost(address string) (host string, isValid bool) {
	host, portText, err := net.SplitHostPort(address)
	port, portErr := strconv.ParseUint(portText, 10, 16)
	_, ipErr := netip.ParseAddr(host)
	return host, err == nil && portErr == nil && port > 0 && (ipErr == nil || hostNamePattern.MatchString(host))
}

// IsLoopback reports whether only the local machine can reach host.
func IsLoopback(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }

// CheckAddress returns an error unless other processes can dial address.
func CheckAddress(address string) error {
	if host, isValid := parseHost(address); !isValid || host == "" || net.ParseIP(host).IsUnspecified() {
		return fmt.Errorf("%q is not HOST:PORT with a specific host and a port from 1 to 65535, and without spaces", address)
	}
	return nil
}

func (c *Cluster) validate(v *validator) {
	if v.isTemplate {
		return
	}
	v.checkRequired("credentials", c.CredentialsPath)
	// A list from after a change of the controllers has an empty entry for each removed one.
	err := checkControllerAddresses(slices.DeleteFunc(slices.Clone(c.Controllers), func(address string) bool { return address == "" }))
	v.checkValue(err == nil, "controllers", "%v", err)
}

// CheckControllers returns an error unless addresses lists the controllers of a new cluster.
func CheckControllers(addresses []string) error {
	if len(addresses)%2 == 0 {
		return fmt.Errorf("address_count=%d, expected an odd count such as 3 or 5", len(addresses))
	}
	return checkControllerAddresses(addresses)
}

func checkControllerAddresses(addresses []string) error {
	if len(addresses) == 0 {
		return fmt.Errorf("address_count=%d, expected at least 1", len(addresses))
	}
	for index, address := range addresses {
		if err := CheckAddress(address); err != nil {
			return err
		}
		if slices.Contains(addresses[:index], address) {
			return fmt.Errorf("%q is repeated", address)
		}
	}
	return nil
}

func (p *Process) validate(v *validator) {
	p.Cluster.validate(v)
	if p.MetricsAddress != "" || p.HasProfiling {
		v.checkListenAddress("metrics_address", p.MetricsAddress)
		host, isValid := parseHost(p.MetricsAddress)
		v.checkValue(!isValid || IsLoopback(host) || p.MetricsTokenPath != "", "metrics_address",
			"%q is not a loopback address, so metrics_token_file is required", p.MetricsAddress)
	}
	v.checkValue(p.MaxThreads >= 0 && p.MaxThreads <= maxThreadCount, "max_threads", "%d is not from 0 to %d", p.MaxThreads, maxThreadCount)
	v.checkChoice("log_level", p.LogLevel, "debug", "info", "warn", "error")
	v.checkChoice("log_format", p.LogFormat, "text", "json")
}

func (s *S3) validate(v *validator) {
	v.checkListenAddress("s3_address", s.S3Address)
	v.checkDuration("shutdown_delay", s.ShutdownDelay, 0)
	v.checkDuration("shutdown_timeout", s.ShutdownTimeout, 0)
	v.checkValue(s.TLSCertificatePath == "" || s.TLSKeyPath != "", "tls_certificate", "tls_key is required with it")
	v.checkValue(s.TLSKeyPath == "" || s.TLSCertificatePath != "", "tls_key", "tls_certificate is required with it")
	v.checkValue(s.MaxBufferedBytes >= 0 && int64(s.MaxBufferedBytes) <= maxMemoryBytes, "max_buffered_bytes",
		"%d is not from 0 to 1 TiB", s.MaxBufferedBytes)
	v.checkValue(int64(s.ReadCacheBytes) <= maxMemoryBytes, "read_cache_bytes", "%d is above 1 TiB", s.ReadCacheBytes)
	for _, domain := range s.Domains {
		v.checkValue(domainPattern.MatchString(domain), "domains", "%q is not a lower-case DNS name without a port", domain)
	}
	_, err := s.ParseTrustedProxies()
	v.checkValue(err == nil, "trusted_proxies", "%v", err)
	v.checkValue(s.VaultURL == "" || isConfidentialURL(s.VaultURL), "vault_url",
		"%q is not https://HOST[:PORT], or http:// with a loopback IP address", s.VaultURL)
	v.checkValue(s.VaultURL == "" || s.VaultTokenPath != "", "vault_url", "vault_token_file is required with it")
}

func isConfidentialURL(text string) bool {
	parsed, err := url.Parse(text)
	return err == nil && parsed.Host != "" &&
		(parsed.Scheme == "https" || parsed.Scheme == "http" && net.ParseIP(parsed.Hostname()).IsLoopback())
}

// ParseTrustedProxies returns the ranges of the key trusted_proxies.
func (s *S3) ParseTrustedProxies() (prefixes []netip.Prefix, err error) {
	for _, text := range s.TrustedProxies {
		prefix, err := netip.ParsePrefix(text)
		if err != nil || prefix.Addr().Is4In6() {
			return nil, fmt.Errorf("%q is not a CIDR range such as 192.0.2.7/32 or 2001:db8::/64", text)
		}
		prefixes = append(prefixes, prefix)
	}
	return prefixes, nil
}

func (c *Controller) validate(v *validator) {
	c.Process.validate(v)
	v.checkListenAddress("rpc_address", c.RPCAddress)
	v.checkRequired("data_directory", c.DataDirectory)
	v.checkValue(v.isTemplate || c.AuthorityPath != "", "authority", "a value is required")
	v.checkValue(v.isTemplate || c.DataDirectory == "" || !c.isMasterKeyInDataDirectory(), "master_key",
		"%q is inside data_directory; set a path outside it", c.GetMasterKeyPath())
	v.checkDuration("certificate_lifetime", c.CertificateLifetime, minCertificateLifetime)
}

func (g *Gateway) validate(v *validator) {
	g.Process.validate(v)
	g.S3.validate(v)
}

func (d *Daemon) validate(v *validator) {
	d.Process.validate(v)
	v.checkValue(d.BytesPerSecond >= 0, "bytes_per_second", "%d is negative", d.BytesPerSecond)
	v.checkValue(d.RemovalDelayMilliseconds >= 0, "removal_delay_ms", "%d is negative", d.RemovalDelayMilliseconds)
	v.checkValue(len(d.Roles) > 0, "roles", "at least one role is required")
	for index, role := range d.Roles {
		v.checkChoice("roles", role, ListDaemonRoles()...)
		v.checkValue(!slices.Contains(d.Roles[:index], role), "roles", "%q is repeated", role)
	}
}

func (n *Node) validate(v *validator) {
	n.Process.validate(v)
	if n.HasGateway {
		n.S3.validate(v)
	}
	v.checkListenAddress("rpc_address", n.RPCAddress)
	keysByDirectory := map[string]string{}
	checkDirectory := func(key, directory string) {
		if v.checkRequired(key, directory) {
			directory = filepath.Clean(directory)
			v.checkValue(keysByDirectory[directory] == "", key, "%q is also the value of %s", directory, keysByDirectory[directory])
			keysByDirectory[directory] = key
		}
	}
	checkDirectory("state_directory", n.StateDirectory)
	v.checkValue(len(n.Devices) > 0, "device", "at least one [[device]] table is required")
	v.checkValue(n.IndexMemoryBytes == 0 || n.IndexMemoryBytes >= int64(len(n.Devices))<<20 && n.IndexMemoryBytes <= 1<<40,
		"index_memory_bytes", "%d is not from 1 MiB for each device to 1 TiB", n.IndexMemoryBytes)
	names := map[string]bool{}
	for index, device := range n.Devices {
		prefix := fmt.Sprintf("device[%d].", index)
		if v.checkRequired(prefix+"name", device.Name) {
			v.checkValue(!names[device.Name], prefix+"name", "%q is repeated", device.Name)
			names[device.Name] = true
		}
		checkDirectory(prefix+"directory", device.Directory)
		if device.IndexDirectory != "" {
			checkDirectory(prefix+"index_directory", device.IndexDirectory)
		}
		v.checkValue(device.CapacityBytes >= 0, prefix+"capacity_bytes", "%d is negative", device.CapacityBytes)
		v.checkValue(device.CacheBytes >= 0, prefix+"cache_bytes", "%d is negative", device.CacheBytes)
		v.checkValue(device.WALBytes == 0 || device.WALBytes >= MinWALBytes && device.WALBytes <= MaxWALBytes, prefix+"wal_bytes",
			"%d is not from %d to %d", device.WALBytes, MinWALBytes, MaxWALBytes)
	}
}
