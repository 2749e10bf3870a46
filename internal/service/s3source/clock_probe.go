package s3source

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// maxDateLead exceeds the 15 minutes by which S3 lets the date of a signature differ from its clock.
const maxDateLead = 2048 * time.Second

// boundClock returns date, or the latest earlier second that the clock of the store has passed. A reverse proxy replaces the
// Date header, but only the store decides whether a presigned URL has expired.
func (s *Source) boundClock(date time.Time) (time.Time, error) {
	if isPassed, err := s.probeExpiry(date); isPassed || err != nil {
		return date, err
	}
	passed, pending := date.Add(-maxDateLead), date
	// A store that accepts this URL ignores expiries.
	if isPassed, err := s.probeExpiry(passed); !isPassed || err != nil {
		return date, err
	}
	for pending.Sub(passed) > time.Second {
		middle := passed.Add(pending.Sub(passed) / 2)
		isPassed, err := s.probeExpiry(middle)
		if err != nil {
			return date, err
		}
		if isPassed {
			passed = middle
		} else {
			pending = middle
		}
	}
	return passed, nil
}

// probeExpiry reports whether the store refuses a presigned HeadBucket that expires at expiresAt.
func (s *Source) probeExpiry(expiresAt time.Time) (bool, error) {
	presigner := s3.NewPresignClient(s.client, func(options *s3.PresignOptions) {
		options.Expires, options.Presigner = maxDateLead, datedPresigner{signedAt: expiresAt.Add(-maxDateLead)}
	})
	presigned, err := presigner.PresignHeadBucket(context.Background(), &s3.HeadBucketInput{Bucket: s.bucket})
	if err != nil {
		return false, err
	}
	request, err := http.NewRequestWithContext(context.Background(), presigned.Method, presigned.URL, nil)
	if err != nil {
		return false, err
	}
	request.Header = presigned.SignedHeader
	response, err := s.client.Options().HTTPClient.Do(request)
	if err != nil {
		// The text of a url.Error contains the signature.
		if failure, found := errors.AsType[*url.Error](err); found {
			err = failure.Err
		}
		return false, fmt.Errorf("presigned HeadBucket: %w", err)
	}
	defer response.Body.Close()
	if status := response.StatusCode; status == http.StatusTooManyRequests || status/100 == 5 && status != http.StatusNotImplemented {
		return false, fmt.Errorf("presigned HeadBucket: status=%d", status)
	}
	return response.StatusCode != http.StatusOK, nil
}

// datedPresigner signs at signedAt instead of the current time.
type datedPresigner struct{ signedAt time.Time }

// PresignHTTP implements s3.HTTPPresignerV4.
func (p datedPresigner) PresignHTTP(
	ctx context.Context, credentials aws.Credentials, request *http.Request, payloadHash, service, region string, _ time.Time,
	options ...func(*v4.SignerOptions),
) (string, http.Header, error) {
	signer := v4.NewSigner(func(signerOptions *v4.SignerOptions) { signerOptions.DisableURIPathEscaping = true })
	return signer.PresignHTTP(ctx, credentials, request, payloadHash, service, region, p.signedAt, options...)
}
