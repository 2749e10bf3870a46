package scenario

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"sync"
	"sync/atomic"
	"time"
)

const siteRoundTripTime = 80 * time.Millisecond

// siteProxy is the network by which one site reaches the gateways of the other.
type siteProxy struct {
	*httptest.Server
	isCut atomic.Bool

	mutex sync.Mutex
	// messages holds every request of the replicator, with its body.
	messages []recordedMessage
}

type recordedMessage struct {
	request *http.Request
	body    []byte
}

// startSiteProxy takes HOST:PORT pairs. The caller must Close the result.
func startSiteProxy(endpoints []string) *siteProxy {
	var requestCount atomic.Uint64
	p := &siteProxy{}
	forwarder := &httputil.ReverseProxy{
		Rewrite: func(request *httputil.ProxyRequest) {
			request.Out.URL.Scheme, request.Out.URL.Host = "http", endpoints[requestCount.Add(1)%uint64(len(endpoints))]
		},
		Transport:    &http.Transport{MaxIdleConnsPerHost: 64, DisableCompression: true},
		ErrorHandler: func(writer http.ResponseWriter, _ *http.Request, _ error) { writer.WriteHeader(http.StatusBadGateway) },
	}
	p.Server = httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		time.Sleep(siteRoundTripTime)
		body, err := io.ReadAll(request.Body)
		if err != nil || p.isCut.Load() {
			writer.WriteHeader(http.StatusBadGateway)
			return
		}
		if len(body) > 0 {
			p.mutex.Lock()
			p.messages = append(p.messages, recordedMessage{request.Clone(context.Background()), body})
			p.mutex.Unlock()
		}
		request.Body = io.NopCloser(bytes.NewReader(body))
		forwarder.ServeHTTP(writer, request)
	}))
	return p
}

// takeMessages returns the messages since the previous call.
func (p *siteProxy) takeMessages() (messages []recordedMessage) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	messages, p.messages = p.messages, nil
	return messages
}

// repeatMessage sends message to endpoint, as a replicator does that was paused just before. It returns the status.
func repeatMessage(ctx context.Context, message recordedMessage, endpoint string) (int, error) {
	request := message.request.Clone(ctx)
	request.RequestURI, request.URL.Scheme, request.URL.Host, request.Body = "", "http", endpoint, io.NopCloser(bytes.NewReader(message.body))
	response, err := http.DefaultTransport.RoundTrip(request)
	if err != nil {
		return 0, err
	}
	return response.StatusCode, response.Body.Close()
}
