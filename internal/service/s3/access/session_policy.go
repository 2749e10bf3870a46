package access

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"ringstore/internal/cluster/catalog"
)

// MaxSessionPolicySize is the limit of a session policy's text in bytes.
const MaxSessionPolicySize = 2048

// SessionPolicy limits temporary credentials. It grants nothing that their access key lacks. It is immutable.
type SessionPolicy struct{ policy *Policy }

// ParseSessionPolicy is ParsePolicy for statements that have no principal, and may name any bucket.
func ParseSessionPolicy(text []byte, isKnownKey func(name string) bool) (*SessionPolicy, error) {
	policy, err := parsePolicy(text, MaxSessionPolicySize, "", func(t *statementText) (statement, error) {
		if t.Principal != nil || t.NotPrincipal != nil {
			return statement{}, errors.New("a session policy has no principal")
		}
		t.Principal = json.RawMessage(`"*"`)
		parsed, err := t.parse("", isKnownKey)
		if slices.ContainsFunc(parsed.conditions, func(c condition) bool { return c.key.Name == ExistingTagKey || c.key.Name == RequestTagKey }) {
			return parsed, errors.New("a session policy has no condition on tags")
		}
		return parsed, err
	})
	if err != nil {
		return nil, err
	}
	if policy.hasEscapedVariable {
		return nil, errors.New("policy variables are not implemented")
	}
	return &SessionPolicy{policy}, nil
}

// ValidateDenials refuses a Deny of an action of bucket policies that can never apply. An Allow of that kind only grants nothing.
// Sessions that were issued without this check stay valid.
func (p *SessionPolicy) ValidateDenials() error {
	for index, s := range p.policy.statements {
		if !s.isDenial {
			continue
		}
		s.actions.patterns = slices.DeleteFunc(slices.Clone(s.actions.patterns), func(pattern string) bool {
			return MatchWildcard(pattern, "createbucket") || MatchWildcard(pattern, "listallmybuckets") ||
				!slices.ContainsFunc(bucketPolicyActions, func(name string) bool { return MatchWildcard(pattern, name) })
		})
		bucketName := "BUCKET"
		for _, resource := range s.resources.patterns {
			if !strings.Contains(resource, "/") {
				// A wildcard can match a bucket and an object, as a negation does.
				bucketName, s.resources.isNegated = resource, s.resources.isNegated || strings.ContainsAny(resource, "*?")
			}
		}
		if err := s.validate(bucketName, func(catalog.TenantID, string) bool { return true }); err != nil {
			return fmt.Errorf("statement_index=%d: %w", index, err)
		}
	}
	return nil
}

// Allows reports whether a statement allows request, and none denies it. A nil receiver allows everything.
func (p *SessionPolicy) Allows(request *Request) bool {
	if p == nil {
		return true
	}
	isAllowed, _ := p.policy.evaluateStatements(request)
	return isAllowed
}
