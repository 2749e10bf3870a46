package s3source

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"ringstore/internal/domain/importer"
)

const (
	// changesTimeout exceeds the time for which the other site holds a message.
	changesTimeout = 30 * time.Second
	maxReplySize   = 1 << 20
)

// SendChanges implements importer.Peer for a bucket of another ringstore cluster.
func (s *Source) SendChanges(message []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), changesTimeout)
	defer cancel()
	options := s.client.Options()
	address := strings.TrimSuffix(*options.BaseEndpoint, "/") + "/" + *s.bucket + "?site-changes"
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, address, bytes.NewReader(message))
	if err != nil {
		return nil, err
	}
	credentials, err := options.Credentials.Retrieve(ctx)
	if err != nil {
		return nil, err
	}
	digest := sha256.Sum256(message)
	request.Header.Set("x-amz-content-sha256", hex.EncodeToString(digest[:]))
	if err := v4.NewSigner().SignHTTP(ctx, credentials, request, hex.EncodeToString(digest[:]), "s3", options.Region, time.Now()); err != nil {
		return nil, err
	}
	response, err := options.HTTPClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body := io.LimitReader(response.Body, maxReplySize)
	if response.StatusCode != http.StatusOK {
		var failure struct{ Code, Message string }
		// A proxy's error is no such document, and the status describes it.
		_ = xml.NewDecoder(body).Decode(&failure)
		err := fmt.Errorf("the other site has answered status=%d %.64s: %.600s", response.StatusCode, failure.Code, failure.Message)
		if isRefusal(response.StatusCode) {
			err = fmt.Errorf("%w: %w", importer.ErrSourceRefused, err)
		}
		return nil, err
	}
	return io.ReadAll(body)
}

// checkIdentity fails if another bucket or another cluster has taken the address.
func (s *Source) checkIdentity() error {
	identity, err := s.SendChanges(nil)
	if err == nil && string(identity) != s.identity {
		return fmt.Errorf("%w: the endpoint serves identity=%.80q, expected %q", importer.ErrSourceReplaced, identity, s.identity)
	}
	return err
}

// Close implements importer.Peer. Idle connections end with their timeout.
func (s *Source) Close() {}
