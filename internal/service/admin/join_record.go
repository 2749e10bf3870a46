package admin

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"

	"ringstore/internal/cluster/enrollment"
	"ringstore/internal/transport/pki"
)

// joinRecord is the file ROLE.joined, which describes the last completed join.
type joinRecord struct {
	// RequestDigest covers the token and the application.
	RequestDigest string     `json:"request_digest"`
	Result        JoinResult `json:"result"`
}

// Join makes the host a member. A container repeats its join at each start, so the repetition of a completed join also succeeds
// if the token no longer exists or its controller cannot be reached. It then changes nothing.
func (h *Host) Join(ctx context.Context, token enrollment.Token) (*JoinResult, error) {
	application, err := json.Marshal(h.Application)
	if err != nil {
		return nil, err
	}
	digest := fmt.Sprintf("%x", sha256.Sum256(append(application, token.Encode()...)))
	pathPrefix := filepath.Join(h.Directory, h.Role.String())
	result, err := h.requestMembership(ctx, token)
	if err != nil {
		networkErr, isNetworkErr := errors.AsType[*net.OpError](err)
		if enrollment.IsUnknownToken(err) || isNetworkErr && networkErr.Op == "dial" {
			if completed := findCompletedJoin(pathPrefix, digest); completed != nil {
				return completed, nil
			}
		}
		return nil, err
	}
	encoded, err := json.Marshal(joinRecord{digest, *result})
	if err != nil {
		return nil, err
	}
	return result, pki.WriteSecretFile(pathPrefix+".joined", encoded)
}

// findCompletedJoin returns nil unless a join with digest has completed, and its credentials and configuration still exist.
func findCompletedJoin(pathPrefix, digest string) *JoinResult {
	var record joinRecord
	encoded, err := os.ReadFile(pathPrefix + ".joined")
	if err != nil || json.Unmarshal(encoded, &record) != nil || record.RequestDigest != digest {
		return nil
	}
	credentials, err := pki.LoadCredentials(pathPrefix + ".pem")
	isMissing := func(path string) bool {
		_, err := os.Stat(path)
		return err != nil
	}
	if err != nil || credentials.Peer().String() != record.Result.Identity || slices.ContainsFunc(record.Result.Files, isMissing) {
		return nil
	}
	return &record.Result
}
