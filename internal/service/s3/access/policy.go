package access

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"ringstore/internal/cluster/catalog"
)

// MaxPolicySize is the limit of a policy's text in bytes.
const MaxPolicySize = 20 << 10

const resourcePrefix = "arn:aws:s3:::"

var principalPattern = regexp.MustCompile(`^(?:([0-9]+)|arn:aws:iam::([0-9]+):(?:root|user/([^*?]+)))$`)

// Policy is a parsed bucket policy. It is immutable.
type Policy struct {
	statements       []statement
	bucketName       string
	size             int
	usesExistingTags bool
	// hasEscapedVariable is left to Validate, because earlier releases stored such policies.
	hasEscapedVariable bool
	// isUnvalidated means that the policy may name tenants that did not exist when it was stored.
	isUnvalidated bool
}

// Size returns the length of the policy's text in bytes.
func (p *Policy) Size() int { return p.size }

type statement struct {
	isDenial bool
	// principals holds the zero principal for "*".
	principals         []principal
	excludesPrincipals bool
	// actions holds lowercase patterns.
	actions, resources patternSet
	conditions         []condition
}

// principal is LogService, a tenant, or one of its access keys if accessKeyID is set.
type principal struct {
	tenant       catalog.TenantID
	accessKeyID  string
	isLogService bool
}

type patternSet struct {
	patterns  []string
	isNegated bool
	compiled  wildcardSet
}

func makePatternSet(patterns []string, isNegated bool) patternSet {
	return patternSet{patterns, isNegated, compileWildcards(patterns)}
}

func (s patternSet) matches(text string) bool { return s.compiled.matches(text) != s.isNegated }

// list decodes a JSON array, or a single element in its place.
type list[Element any] []Element

func (l *list[Element]) UnmarshalJSON(data []byte) error {
	if data[0] != '[' {
		data = slices.Concat([]byte("["), data, []byte("]"))
	}
	return decodeStrictly(data, (*[]Element)(l))
}

func decodeStrictly(data []byte, destination any) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	decoder.UseNumber()
	return decoder.Decode(destination)
}

// checkUniqueNames consumes one valid JSON value. encoding/json would keep only the last of two
// members with one name, and so drop a statement or a condition.
func checkUniqueNames(decoder *json.Decoder) error {
	token, err := decoder.Token()
	if err != nil || token != json.Delim('{') && token != json.Delim('[') {
		return err
	}
	for seen := map[string]bool{}; decoder.More(); {
		if token == json.Delim('{') {
			name, err := decoder.Token()
			folded := strings.ToLower(fmt.Sprint(name))
			if err != nil || seen[folded] {
				return cmp.Or(err, fmt.Errorf("the member %.64q is repeated", name))
			}
			seen[folded] = true
		}
		if err := checkUniqueNames(decoder); err != nil {
			return err
		}
	}
	_, err = decoder.Token()
	return err
}

type statementText struct {
	Sid, Effect                              string
	Principal, NotPrincipal                  json.RawMessage
	Action, NotAction, Resource, NotResource list[string]
	Condition                                map[string]map[string]list[any]
}

// ParsePolicy parses the policy of the bucket bucketName. It refuses whatever it cannot enforce,
// including each condition key whose name isKnownKey rejects.
func ParsePolicy(text []byte, bucketName string, isKnownKey func(name string) bool) (*Policy, error) {
	return parsePolicy(text, MaxPolicySize, bucketName, func(t *statementText) (statement, error) { return t.parse(bucketName, isKnownKey) })
}

func parsePolicy(text []byte, maxSize int, bucketName string, parseStatement func(*statementText) (statement, error)) (*Policy, error) {
	if len(text) > maxSize {
		return nil, fmt.Errorf("the policy has %d bytes, and the limit is %d", len(text), maxSize)
	}
	if err := checkSyntax(text); err != nil {
		return nil, err
	}
	var document struct {
		Version, ID string
		Statement   list[statementText]
	}
	if err := cmp.Or(checkUniqueNames(json.NewDecoder(bytes.NewReader(text))), decodeStrictly(text, &document)); err != nil {
		return nil, err
	}
	switch {
	case !slices.Contains([]string{"", "2008-10-17", "2012-10-17"}, document.Version):
		return nil, fmt.Errorf("version=%.32q is unknown", document.Version)
	case len(document.Statement) == 0:
		return nil, errors.New("the policy has no statement")
	case bytes.Contains(text, []byte("${")):
		return nil, errors.New("policy variables are not implemented")
	}
	policy := &Policy{bucketName: bucketName, size: len(text), hasEscapedVariable: strings.Contains(fmt.Sprint(document.Statement), "${")}
	for index := range document.Statement {
		parsed, err := parseStatement(&document.Statement[index])
		if err != nil {
			return nil, fmt.Errorf("statement_index=%d: %w", index, err)
		}
		policy.statements = append(policy.statements, parsed)
		for _, condition := range parsed.conditions {
			policy.usesExistingTags = policy.usesExistingTags || condition.key.Name == ExistingTagKey
		}
	}
	return policy, nil
}

// parse takes an empty bucketName for a statement that may name any bucket.
func (t *statementText) parse(bucketName string, isKnownKey func(string) bool) (statement, error) {
	s := statement{isDenial: t.Effect == "Deny", excludesPrincipals: t.NotPrincipal != nil}
	switch {
	case !s.isDenial && t.Effect != "Allow":
		return s, fmt.Errorf("effect=%.32q is neither Allow nor Deny", t.Effect)
	case (t.Principal != nil) == s.excludesPrincipals || s.excludesPrincipals && !s.isDenial:
		return s, errors.New("a statement requires Principal, or NotPrincipal with the effect Deny")
	}
	var errs [4]error
	s.principals, errs[0] = parsePrincipals(slices.Concat(t.Principal, t.NotPrincipal))
	s.actions, errs[1] = parsePatterns("Action", t.Action, t.NotAction, "s3:")
	s.resources, errs[2] = parsePatterns("Resource", t.Resource, t.NotResource, resourcePrefix)
	s.conditions, errs[3] = parseConditions(t.Condition, isKnownKey)
	for index, pattern := range s.actions.patterns {
		if err := checkActionPattern(pattern, s.isDenial != s.actions.isNegated); err != nil {
			return s, err
		}
		s.actions.patterns[index] = strings.ToLower(pattern)
	}
	for _, pattern := range s.resources.patterns {
		if bucketPattern, _, _ := strings.Cut(pattern, "/"); bucketName != "" && !MatchWildcard(bucketPattern, bucketName) {
			return s, fmt.Errorf("resource=%.128q is outside the bucket %s", pattern, bucketName)
		}
	}
	s.actions = makePatternSet(s.actions.patterns, s.actions.isNegated)
	s.resources = makePatternSet(s.resources.patterns, s.resources.isNegated)
	return s, cmp.Or(errs[:]...)
}

// parsePatterns removes prefix from each pattern of the element name or of its negation.
func parsePatterns(name string, included, excluded []string, prefix string) (patternSet, error) {
	set := patternSet{patterns: slices.Concat(included, excluded), isNegated: len(excluded) > 0}
	if (len(included) > 0) == set.isNegated {
		return set, fmt.Errorf("a statement requires either %s or Not%[1]s", name)
	}
	for index, pattern := range set.patterns {
		if len(pattern) > len(prefix) && strings.EqualFold(pattern[:len(prefix)], prefix) {
			set.patterns[index] = pattern[len(prefix):]
		} else if pattern != "*" {
			return set, fmt.Errorf("%s=%.128q does not start with %s", name, pattern, prefix)
		}
	}
	return set, nil
}

func parsePrincipals(text []byte) (principals []principal, err error) {
	if string(text) == `"*"` {
		return []principal{{}}, nil
	}
	var names struct{ AWS, CanonicalUser, Service list[string] }
	if err := decodeStrictly(text, &names); err != nil || len(names.AWS)+len(names.CanonicalUser)+len(names.Service) == 0 {
		return nil, errors.New(`a principal must be "*", or name AWS, CanonicalUser or Service principals`)
	}
	for _, name := range names.Service {
		if name != LogService {
			return nil, fmt.Errorf("service=%.128q is not %s", name, LogService)
		}
		principals = append(principals, principal{isLogService: true})
	}
	for _, name := range slices.Concat(names.AWS, names.CanonicalUser) {
		var parsed principal
		if groups := principalPattern.FindStringSubmatch(name); groups != nil {
			if id, err := strconv.ParseUint(groups[1]+groups[2], 10, 64); err == nil {
				parsed = principal{tenant: catalog.TenantID(id), accessKeyID: groups[3]}
			}
		}
		if parsed.tenant == Anonymous && name != "*" {
			return nil, fmt.Errorf("principal=%.128q is not *, TENANT_ID, arn:aws:iam::TENANT_ID:root or arn:aws:iam::TENANT_ID:user/ACCESS_KEY",
				name)
		}
		principals = append(principals, parsed)
	}
	return principals, nil
}

// unnamedTenant is a tenant that no policy names.
const unnamedTenant catalog.TenantID = math.MaxUint64

func (p *Policy) evaluate(request *Request) (isAllowed, isDenied bool) {
	isAllowed, isDenied = p.evaluateStatements(request)
	if !p.isUnvalidated || !request.IsNewTenant || isDenied {
		return isAllowed, isDenied
	}
	// The tenant did not exist when the policy was stored, so its ID must gain it nothing.
	unnamed := *request
	unnamed.Tenant, unnamed.FindValue = unnamedTenant, func(key Key) (string, bool) {
		if key.Name == AccountKey {
			return unnamedTenant.String(), true
		}
		return request.FindValue(key)
	}
	isUnnamedAllowed, isDenied := p.evaluateStatements(&unnamed)
	return isAllowed && isUnnamedAllowed, isDenied
}

// coversRequester reports whether the principals of s include the requester.
func (s *statement) coversRequester(request *Request) bool {
	return s.excludesPrincipals != slices.ContainsFunc(s.principals, func(named principal) bool {
		if named.isLogService {
			return request.IsLogDelivery
		}
		return named == principal{} || named.tenant == request.Tenant && (named.accessKeyID == "" || named.accessKeyID == request.AccessKeyID)
	})
}

// restrictsRequester reports whether any denial covers the requester, whatever its action.
func (p *Policy) restrictsRequester(request *Request) bool {
	return slices.ContainsFunc(p.statements, func(s statement) bool { return s.isDenial && s.coversRequester(request) })
}

func (s *statement) meetsConditions(request *Request) bool {
	for index := range s.conditions {
		if !s.conditions[index].holds(request, s.isDenial) {
			return false
		}
	}
	return true
}

func (p *Policy) evaluateStatements(request *Request) (isAllowed, isDenied bool) {
	action, resource := strings.ToLower(string(request.Action)), request.BucketName
	if request.Key != "" {
		resource += "/" + request.Key
	}
	for index := range p.statements {
		s := &p.statements[index]
		if !s.coversRequester(request) || !s.actions.matches(action) || !s.resources.matches(resource) || !s.meetsConditions(request) {
			continue
		}
		if s.isDenial {
			return false, true
		}
		isAllowed = true
	}
	return isAllowed, false
}

// IsPublic reports whether a statement allows everyone, without a condition that fixes the
// requester or its network. It accepts a nil receiver.
func (p *Policy) IsPublic() bool {
	return p != nil && slices.ContainsFunc(p.statements, func(s statement) bool {
		return !s.isDenial && slices.Contains(s.principals, principal{}) &&
			!slices.ContainsFunc(s.conditions, func(c condition) bool { return c.fixesRequester })
	})
}
