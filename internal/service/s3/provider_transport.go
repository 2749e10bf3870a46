package s3

import (
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"ringstore/internal/cluster/catalog"
)

const (
	// Unauthenticated clients cause the requests to a provider. So a gateway sends providerRequestBurst of them for a
	// document, and then one in each providerRequestInterval.
	providerRequestBurst    = 4
	providerRequestInterval = 10 * time.Second
	// providerPingInterval is the silence after which an HTTP/2 connection gets a ping. A request's timeout does not close it.
	providerPingInterval = 2 * time.Second
)

var (
	errRecentlyFetched = errors.New("the provider's document was fetched recently")
	errRecentlyFailed  = errors.New("the recent requests to the provider have failed")

	providerConnections = newProviderConnections()
)

func newProviderConnections() *http.Transport {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.HTTP2 = &http.HTTP2Config{SendPingTimeout: providerPingInterval, PingTimeout: providerTimeout}
	return transport
}

// providerTransport sees every request to a provider: the discovery, the signing keys, and their redirects.
type providerTransport struct{ next http.RoundTripper }

func (t providerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if !catalog.IsSecureProviderURL(request.URL) {
		return nil, fmt.Errorf("url=%q has neither HTTPS nor a loopback address", request.URL.Redacted())
	}
	return t.next.RoundTrip(request)
}

// limitedTransport bounds the rate of the requests for one document. It refuses the others at once, because a waiting
// call would count against maxVerificationCount.
type limitedTransport struct {
	limiter *rate.Limiter
	// hasSucceeded describes the last request that was sent.
	hasSucceeded atomic.Bool
}

func newProviderClient() *http.Client {
	limiter := rate.NewLimiter(rate.Every(providerRequestInterval), providerRequestBurst)
	return &http.Client{Timeout: providerTimeout, Transport: &limitedTransport{limiter: limiter}}
}

func (t *limitedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if isRedirect := request.Response != nil; !isRedirect && !t.limiter.Allow() {
		if t.hasSucceeded.Load() {
			return nil, errRecentlyFetched
		}
		return nil, errRecentlyFailed
	}
	response, err := providerTransport{providerConnections}.RoundTrip(request)
	t.hasSucceeded.Store(err == nil && response.StatusCode == http.StatusOK)
	return response, err
}
