package notification

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/event"
	"ringstore/internal/domain/stream"
)

// maxResponseSize bounds the bytes of a response that are read to reuse its connection.
const maxResponseSize = 64 << 10

// webhook posts messages that are signed as https://www.standardwebhooks.com specifies.
type webhook struct {
	target  *catalog.Target
	address Address
	client  *http.Client
}

// newWebhook returns a consumer that calls only the registered address: it follows no redirect, and uses no proxy.
func newWebhook(target *catalog.Target, address Address, tlsConfig *tls.Config) *webhook {
	return &webhook{target: target, address: address, client: &http.Client{
		Transport: &http.Transport{TLSClientConfig: tlsConfig, MaxIdleConnsPerHost: stream.MaxConcurrency, IdleConnTimeout: time.Minute,
			DialContext: (&net.Dialer{Timeout: requestTimeout}).DialContext, TLSHandshakeTimeout: requestTimeout},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
}

func (w *webhook) DeliverEvents(m *catalog.Map, events []event.Event) error {
	return omitURL(w.postMessage(encodeEvents(m, events)))
}

func (w *webhook) DeliverGap(m *catalog.Map, gap stream.Gap) error {
	return omitURL(w.postMessage(encodeGap(m, w.target, gap)))
}

func (w *webhook) Close() { w.client.CloseIdleConnections() }

// omitURL keeps a token in the path or query out of the log and the status.
func omitURL(err error) error {
	if wrapper, found := errors.AsType[*url.Error](err); found {
		return wrapper.Err
	}
	return err
}

func signMessage(key []byte, id, timestamp string, body []byte) string {
	mac := hmac.New(sha256.New, key)
	mac.Write([]byte(id + "." + timestamp + "."))
	mac.Write(body)
	return "v1," + base64.StdEncoding.EncodeToString(mac.Sum(nil))
}

func (w *webhook) postMessage(message encodedMessage) error {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, w.address.WebhookURL, bytes.NewReader(message))
	if err != nil {
		return err
	}
	id, timestamp := message.computeID(), strconv.FormatInt(time.Now().Unix(), 10)
	request.Header = http.Header{
		"Content-Type": {"application/json"}, "User-Agent": {"ringstore"}, "Webhook-Id": {id}, "Webhook-Timestamp": {timestamp},
		"Webhook-Signature": {signMessage(w.address.SigningKey, id, timestamp, message)},
	}
	response, err := w.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	// The status alone acknowledges the message.
	_, _ = io.CopyN(io.Discard, response.Body, maxResponseSize)
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("the webhook answered status=%d, expected 2xx", response.StatusCode)
	}
	return nil
}
