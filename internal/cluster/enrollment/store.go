package enrollment

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"maps"
	"math/bits"
	"slices"
	"sync"
	"time"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/transport/pki"
	"ringstore/internal/transport/rpc"
)

const (
	maxTokenCount    = 1024
	maxUseCount      = 10_000
	maxTokenLifetime = 7 * 24 * time.Hour
	tokenIDSize      = 6
)

// TokenStore holds the digests of one controller's tokens, in memory only: no old disk or backup can
// revive a used token. The zero value is ready for use.
type TokenStore struct {
	mutex  sync.Mutex
	tokens map[[sha256.Size]byte]*storedToken
}

type storedToken struct {
	status  controlapi.TokenStatus
	creator rpc.Peer
	// attemptCounts holds, for each holder, the joins that are running or may have succeeded.
	attemptCounts map[tokenHolder]int
	// identities holds the identity of each holder that is a gateway, an administrator, an observer, or an admitted node or controller.
	identities map[tokenHolder]rpc.Peer
}

// reservation is one use of a token.
type reservation struct {
	admission controlapi.NodeAdmission
	// identity is zero in the first join of a node or a controller. A repeated join receives that of the first.
	identity rpc.Peer
	// bindNode records the node or controller of the holder. It fails if an earlier join of the holder has obtained another.
	bindNode func(node rpc.Peer) error
	// release undoes the reservation.
	release func()
}

// tokenHolder is one host with one identity.
type tokenHolder struct {
	joinDigest        [sha256.Size]byte
	nodeName          string
	controllerID      uint32
	controllerAddress string
}

func makeHolder(application Application) tokenHolder {
	if application.JoinID == "" {
		application.JoinID = rand.Text()
	}
	joinDigest := sha256.Sum256([]byte(application.JoinID))
	return tokenHolder{joinDigest, application.Node.Name, application.ControllerID, application.ControllerAddress}
}

func checkSpec(spec controlapi.TokenSpec) error {
	switch peer, err := rpc.ParsePeer(spec.Role + "-0"); {
	case err != nil || peer.Role == rpc.RoleDaemon:
		return rpc.Errorf(rpc.CodeInvalid, "role=%q is not node, controller, gateway, admin or observer", spec.Role)
	case spec.NodeName != "" && peer.Role != rpc.RoleNode:
		return rpc.Errorf(rpc.CodeInvalid, "node=%q requires role=node, not %q", spec.NodeName, spec.Role)
	case spec.MaxUseCount < 1 || spec.MaxUseCount > maxUseCount:
		return rpc.Errorf(rpc.CodeInvalid, "uses=%d is not from 1 to %d", spec.MaxUseCount, maxUseCount)
	case spec.Lifetime <= 0 || spec.Lifetime > maxTokenLifetime:
		return rpc.Errorf(rpc.CodeInvalid, "lifetime=%v is not positive and at most %v", spec.Lifetime, maxTokenLifetime)
	}
	return nil
}

func (s *TokenStore) removeExpiredLocked(now time.Time) {
	maps.DeleteFunc(s.tokens, func(_ [sha256.Size]byte, token *storedToken) bool { return !now.Before(token.status.ExpiresAt) })
}

// CreateToken adds a token with a random secret.
func (s *TokenStore) CreateToken(spec controlapi.TokenSpec, creator rpc.Peer, now time.Time) (*controlapi.CreatedToken, error) {
	if err := checkSpec(spec); err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.removeExpiredLocked(now)
	if len(s.tokens) >= maxTokenCount {
		return nil, rpc.Errorf(rpc.CodeOverloaded, "token_count=%d is at its limit; revoke some tokens", len(s.tokens))
	}
	secret := make([]byte, secretSize)
	rand.Read(secret)
	digest := sha256.Sum256(secret)
	status := controlapi.TokenStatus{
		ID: hex.EncodeToString(digest[:tokenIDSize]), TokenSpec: spec, Creator: creator.String(), ExpiresAt: now.Add(spec.Lifetime),
	}
	if s.tokens == nil {
		s.tokens = map[[sha256.Size]byte]*storedToken{}
	}
	s.tokens[digest] = &storedToken{
		status: status, creator: creator, attemptCounts: map[tokenHolder]int{}, identities: map[tokenHolder]rpc.Peer{},
	}
	return &controlapi.CreatedToken{Status: status, Secret: secret}, nil
}

// ListTokens returns the unexpired tokens in order of expiry.
func (s *TokenStore) ListTokens(now time.Time) (tokens []controlapi.TokenStatus) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.removeExpiredLocked(now)
	for _, token := range s.tokens {
		token.status.UseCount = len(token.attemptCounts)
		tokens = append(tokens, token.status)
	}
	slices.SortFunc(tokens, func(a, b controlapi.TokenStatus) int { return a.ExpiresAt.Compare(b.ExpiresAt) })
	return tokens
}

// RevokeToken deletes the token with the ID and returns it, if it exists.
func (s *TokenStore) RevokeToken(id string) (revoked []controlapi.TokenStatus) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for digest, token := range s.tokens {
		if token.status.ID == id {
			revoked = append(revoked, token.status)
			delete(s.tokens, digest)
		}
	}
	return revoked
}

// RevokeByCreator deletes the tokens whose creator satisfies isRevoked.
func (s *TokenStore) RevokeByCreator(isRevoked func(rpc.Peer) bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.tokens, func(_ [sha256.Size]byte, token *storedToken) bool { return isRevoked(token.creator) })
}

var errUnknownToken = rpc.Errorf(rpc.CodeForbidden,
	"the token has expired, was revoked, or is older than the controller's last start; create another")

func (s *TokenStore) getCreator(secret []byte) (rpc.Peer, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if token := s.tokens[sha256.Sum256(secret)]; token != nil {
		return token.creator, nil
	}
	return rpc.Peer{}, errUnknownToken
}

// reserveUse takes one use of a token, unless the host of application already has one.
func (s *TokenStore) reserveUse(secret []byte, application Application, now time.Time) (*reservation, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	token := s.tokens[sha256.Sum256(secret)]
	if token == nil || !now.Before(token.status.ExpiresAt) {
		return nil, errUnknownToken
	}
	spec := token.status.TokenSpec
	holder := makeHolder(application)
	admission := controlapi.NodeAdmission{Node: application.Node, IsExisting: spec.NodeName != ""}
	for other := range token.attemptCounts {
		admission.IsRepeated = admission.IsRepeated || other.nodeName == holder.nodeName
	}
	switch {
	case spec.Role != application.Role.String() || bits.OnesCount8(uint8(application.Role)) != 1:
		return nil, rpc.Errorf(rpc.CodeForbidden, "the token is for role=%s, not %v", spec.Role, application.Role)
	case admission.IsExisting && spec.NodeName != application.Node.Name:
		return nil, rpc.Errorf(rpc.CodeForbidden, "the token is for node=%q, not %.140q", spec.NodeName, application.Node.Name)
	// A host that repeats its join takes no further use.
	case len(token.attemptCounts) >= spec.MaxUseCount && token.attemptCounts[holder] == 0:
		return nil, rpc.Errorf(rpc.CodeForbidden, "the token has reached max_uses=%d; create another", spec.MaxUseCount)
	}
	if token.attemptCounts[holder] == 0 && application.Role&(rpc.RoleGateway|rpc.OperatorRoles) != 0 {
		token.identities[holder] = pki.NewIdentity(application.Role)
	}
	token.attemptCounts[holder]++
	bindNode := func(node rpc.Peer) error {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if bound, found := token.identities[holder]; found && bound != node {
			return rpc.Errorf(rpc.CodeForbidden, "the host has used the token for identity=%v, which %q no longer has", bound,
				cmp.Or(holder.nodeName, holder.controllerAddress))
		}
		token.identities[holder] = node
		return nil
	}
	return &reservation{admission, token.identities[holder], bindNode, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		token.attemptCounts[holder]--
		if token.attemptCounts[holder] == 0 {
			delete(token.attemptCounts, holder)
			delete(token.identities, holder)
		}
	}}, nil
}

// IsUnknownToken reports whether err is a controller's refusal of a token that it does not have.
func IsUnknownToken(err error) bool {
	return err != nil && rpc.ToError(err).Message == rpc.ToError(errUnknownToken).Message
}
