// Package console is the web console: static assets, and a JSON API over an admin.Client.
//
// A session is a bearer token in the tab's sessionStorage. The console uses no cookie, because a browser
// sends a cookie to every port of a host, S3 gateways included, and attaches it to forged requests.
package console

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"embed"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/klauspost/compress/gzhttp"
	"golang.org/x/time/rate"

	"ringstore/internal/base/telemetry"
	"ringstore/internal/service/admin"
)

const (
	// DefaultAddress is below the ports of a default local cluster.
	DefaultAddress = "127.0.0.1:8900"

	maxRequestBytes       = 16 << 10
	maxConcurrentQueries  = 32
	contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
		"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"
)

//go:embed assets
var embeddedFiles embed.FS

// Options configures a Server.
type Options struct {
	// Address must be a loopback address unless CertificatePath and KeyPath name PEM files.
	Address                  string
	CertificatePath, KeyPath string
	// TokenPath is the file that holds the login token. It is created if it does not exist.
	TokenPath string
}

// Server serves the console of one cluster.
type Server struct {
	client   *admin.Client
	listener net.Listener
	url      string
	sessions *sessionTable
	sampler  sampler
	// querySlots bounds the requests that call the cluster.
	querySlots     chan struct{}
	failedLoginLog rate.Sometimes
}

// Listen opens the port and contacts no process. The caller must then call Run.
func Listen(client *admin.Client, options Options) (*Server, error) {
	address, err := net.ResolveTCPAddr("tcp", options.Address)
	if err != nil {
		return nil, fmt.Errorf("address=%q: %w", options.Address, err)
	}
	tlsConfig, err := options.loadTLSConfig()
	if err != nil {
		return nil, err
	}
	if tlsConfig == nil && !address.IP.IsLoopback() {
		return nil, fmt.Errorf("address=%q is not a loopback address, so it requires --tls-certificate and --tls-key", options.Address)
	}
	token, err := loadToken(options.TokenPath)
	if err != nil {
		return nil, fmt.Errorf("token file: %w", err)
	}
	s := &Server{client: client, sessions: newSessionTable(token), querySlots: make(chan struct{}, maxConcurrentQueries)}
	s.failedLoginLog.Interval = time.Second
	if s.listener, err = net.ListenTCP("tcp", address); err != nil {
		return nil, err
	}
	s.url = fmt.Sprintf("http://%v/", s.listener.Addr())
	if tlsConfig != nil {
		s.url = formatSecureURL(s.listener.Addr().(*net.TCPAddr), options.Address, tlsConfig.Certificates[0].Leaf)
		s.listener = tls.NewListener(s.listener, tlsConfig)
	}
	return s, nil
}

// formatSecureURL prefers a host that certificate names. The bound address may be a wildcard, which no browser can open.
func formatSecureURL(bound *net.TCPAddr, requestedAddress string, certificate *x509.Certificate) string {
	requestedHost, _, _ := net.SplitHostPort(requestedAddress) // Listen has resolved the address.
	hosts := append([]string{requestedHost, bound.IP.String()}, certificate.DNSNames...)
	for _, address := range certificate.IPAddresses {
		hosts = append(hosts, address.String())
	}
	index := slices.IndexFunc(hosts, func(host string) bool { return !strings.Contains(host, "*") && certificate.VerifyHostname(host) == nil })
	if index < 0 {
		return fmt.Sprintf("https://%v/", bound)
	}
	return fmt.Sprintf("https://%s/", net.JoinHostPort(hosts[index], strconv.Itoa(bound.Port)))
}

// loadTLSConfig returns nil for plain HTTP.
func (o Options) loadTLSConfig() (*tls.Config, error) {
	if o.CertificatePath == "" && o.KeyPath == "" {
		return nil, nil
	}
	certificate, err := tls.LoadX509KeyPair(o.CertificatePath, o.KeyPath)
	if err != nil {
		return nil, fmt.Errorf("load tls_certificate=%q tls_key=%q: %w", o.CertificatePath, o.KeyPath, err)
	}
	return &tls.Config{Certificates: []tls.Certificate{certificate}}, nil
}

// URL returns the address of the page. It holds no secret.
func (s *Server) URL() string { return s.url }

// CreateLoginURL returns a URL that logs in once, within LoginCodeLifetime.
func (s *Server) CreateLoginURL() string { return s.url + "#code=" + s.sessions.createLoginCode() }

// Run serves until ctx ends, and then returns nil.
func (s *Server) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go s.sampler.sampleStatus(ctx, s.client)
	go s.sampler.sampleActivity(ctx, s.client)
	telemetry.SetReadinessCheck(ctx, func() error {
		if s.sampler.getOverview().IsStale {
			return errors.New("the controllers do not answer")
		}
		return nil
	})
	server := &http.Server{
		Handler: s.newHandler(), ErrorLog: slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
		ReadTimeout: 10 * time.Second, WriteTimeout: 10 * time.Minute, IdleTimeout: time.Minute, MaxHeaderBytes: maxRequestBytes,
	}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	if err := server.Serve(s.listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (s *Server) newHandler() http.Handler {
	assets, _ := fs.Sub(embeddedFiles, "assets") // It fails only for an invalid name.
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(assets))
	mux.Handle("POST /api/session", endpoint(s.handleLogin))
	for pattern, handle := range s.listEndpoints() {
		mux.Handle(pattern, gzhttp.GzipHandler(s.requireSession(handle)))
	}
	next := telemetry.AddHealthEndpoints(http.NewCrossOriginProtection().Handler(http.MaxBytesHandler(mux, maxRequestBytes)))
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		header := response.Header()
		header.Set("Content-Security-Policy", contentSecurityPolicy)
		header.Set("Cache-Control", "no-store")
		header.Set("Cross-Origin-Opener-Policy", "same-origin")
		header.Set("Cross-Origin-Resource-Policy", "same-origin")
		header.Set("Referrer-Policy", "no-referrer")
		header.Set("X-Content-Type-Options", "nosniff")
		next.ServeHTTP(response, request)
	})
}
