package access

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"ringstore/internal/cluster/catalog"
)

// keyActions holds the actions to which a condition key applies, as Amazon's Service Authorization
// Reference lists them. A key without an entry applies to every action.
var keyActions = func() map[string][]string {
	const upload, aclChanges = "PutObject BypassGovernanceRetention ", "PutObjectAcl PutObjectVersionAcl "
	table := map[string][]string{}
	for keys, actions := range map[string]string{
		"s3:prefix s3:delimiter s3:max-keys": "ListBucket ListBucketVersions",
		ExistingTagKey: aclChanges + `GetObject GetObjectVersion GetObjectAcl GetObjectVersionAcl GetObjectAttributes GetObjectVersionAttributes
			GetObjectTagging GetObjectVersionTagging PutObjectTagging PutObjectVersionTagging DeleteObjectTagging DeleteObjectVersionTagging`,
		RequestTagKey: upload + "PutObjectTagging PutObjectVersionTagging",
		`s3:x-amz-acl s3:x-amz-grant-read s3:x-amz-grant-write
			s3:x-amz-grant-read-acp s3:x-amz-grant-write-acp s3:x-amz-grant-full-control`: upload + aclChanges + "PutBucketAcl",
		"s3:x-amz-storage-class":                           upload + aclChanges,
		"s3:x-amz-copy-source s3:x-amz-metadata-directive": upload,
		"s3:object-lock-mode s3:object-lock-retain-until-date s3:object-lock-remaining-retention-days": upload + "PutObjectRetention",
		"s3:object-lock-legal-hold": upload + "PutObjectLegalHold",
		"s3:x-amz-server-side-encryption s3:x-amz-server-side-encryption-customer-algorithm": upload,
		"s3:objectcreationoperation": "PutObject",
		"s3:if-none-match":           "PutObject GetObject",
		"s3:if-match":                "PutObject GetObject DeleteObject",
	} {
		for _, key := range splitNames(keys) {
			table[key] = splitNames(actions)
		}
	}
	return table
}()

// Validate refuses what Amazon S3 refuses because it can never apply, or would apply to whoever
// later gets an ID. principalExists takes an empty accessKeyID for a tenant.
func (p *Policy) Validate(principalExists func(tenant catalog.TenantID, accessKeyID string) bool) error {
	if p.hasEscapedVariable {
		return errors.New("policy variables are not implemented")
	}
	for index := range p.statements {
		if err := p.statements[index].validate(p.bucketName, principalExists); err != nil {
			return fmt.Errorf("statement_index=%d: %w", index, err)
		}
	}
	return nil
}

func (s *statement) validate(bucketName string, principalExists func(catalog.TenantID, string) bool) error {
	principals := slices.Clone(s.principals)
	for _, c := range s.conditions {
		principals = append(principals, c.accounts...)
	}
	for _, named := range principals {
		if named != (principal{}) && !named.isLogService && !principalExists(named.tenant, named.accessKeyID) {
			return fmt.Errorf("the principal with tenant_id=%d access_key=%.128q does not exist", named.tenant, named.accessKeyID)
		}
	}
	if s.actions.isNegated {
		return nil
	}
	for _, pattern := range s.actions.patterns {
		actions := s.listApplicableActions(pattern, bucketName)
		if len(actions) == 0 {
			return fmt.Errorf("action=%.128q applies to no resource of the statement; the bucket is %s%s, and its objects are %[2]s%[3]s/*",
				"s3:"+pattern, resourcePrefix, bucketName)
		}
		for _, c := range s.conditions {
			if !c.appliesToAny(pattern, actions) {
				return fmt.Errorf("condition key=%q does not apply to action=%.128q", c.key.Name, "s3:"+pattern)
			}
		}
	}
	return nil
}

// listApplicableActions returns the actions that pattern matches and whose kind of resource s can name.
func (s *statement) listApplicableActions(pattern, bucketName string) (actions []string) {
	namesBucket := s.resources.isNegated || s.resources.matches(bucketName)
	namesObjects := s.resources.isNegated || slices.ContainsFunc(s.resources.patterns, func(resource string) bool {
		_, keyPattern, _ := strings.Cut(resource, "/")
		return keyPattern != "" || strings.HasSuffix(resource, "*")
	})
	for _, name := range bucketPolicyActions {
		isApplicable := namesBucket
		if isObjectAction(name) {
			isApplicable = namesObjects
		}
		if isApplicable && MatchWildcard(pattern, name) {
			actions = append(actions, name)
		}
	}
	return actions
}

// appliesToAny takes the actions that pattern matches. As in Amazon S3, "*" goes with every key.
func (c *condition) appliesToAny(pattern string, actions []string) bool {
	applicable, isRestricted := keyActions[c.key.Name]
	return !isRestricted || pattern == "*" || slices.ContainsFunc(actions, func(name string) bool { return slices.Contains(applicable, name) })
}

// MakeFailClosed returns the interpretation of a policy that was stored without Validate. What
// Validate would refuse grants nothing, and denies the action on the whole bucket or without the condition.
func (p *Policy) MakeFailClosed() *Policy {
	closed := &Policy{bucketName: p.bucketName, size: p.size, usesExistingTags: p.usesExistingTags, isUnvalidated: true}
	for _, s := range p.statements {
		if s.actions.isNegated {
			closed.statements = append(closed.statements, s)
			continue
		}
		valid := s
		valid.actions.patterns = nil
		for _, pattern := range s.actions.patterns {
			denial := s
			denial.actions = makePatternSet([]string{pattern}, false)
			hasResource := len(s.listApplicableActions(pattern, p.bucketName)) > 0
			if !hasResource {
				denial.resources = makePatternSet([]string{"*"}, false)
			}
			actions := denial.listApplicableActions(pattern, p.bucketName)
			denial.conditions = slices.DeleteFunc(slices.Clone(s.conditions), func(c condition) bool { return !c.appliesToAny(pattern, actions) })
			if hasResource && len(denial.conditions) == len(s.conditions) {
				valid.actions.patterns = append(valid.actions.patterns, pattern)
			} else if s.isDenial {
				closed.statements = append(closed.statements, denial)
			}
		}
		if len(valid.actions.patterns) > 0 {
			valid.actions = makePatternSet(valid.actions.patterns, false)
			closed.statements = append(closed.statements, valid)
		}
	}
	return closed
}
