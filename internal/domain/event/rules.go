package event

import (
	"fmt"
	"slices"
	"strings"

	"ringstore/internal/cluster/catalog"
)

const (
	// MaxRuleCount is S3's limit for one bucket.
	MaxRuleCount    = 100
	maxRuleIDLength = 255
)

func matchesPattern(pattern, typeName string) bool {
	name, hasPrefix := strings.CutPrefix(pattern, "s3:")
	return hasPrefix && (name == typeName || strings.HasSuffix(name, ":*") && strings.HasPrefix(typeName, name[:len(name)-1]))
}

func (r *Rule) selectsType(typeName string) bool {
	return slices.ContainsFunc(r.Patterns, func(pattern string) bool { return matchesPattern(pattern, typeName) })
}

// overlapsRule reports whether r and other could send one event to the same target.
func (r *Rule) overlapsRule(other *Rule) bool {
	return r.Target == other.Target &&
		(strings.HasPrefix(r.Prefix, other.Prefix) || strings.HasPrefix(other.Prefix, r.Prefix)) &&
		(strings.HasSuffix(r.Suffix, other.Suffix) || strings.HasSuffix(other.Suffix, r.Suffix)) &&
		slices.ContainsFunc(typeNames[:], func(name string) bool { return r.selectsType(name) && other.selectsType(name) })
}

// Validate checks all but the targets.
func (c *Configuration) Validate() error {
	if len(c.Rules) > MaxRuleCount {
		return fmt.Errorf("rule_count=%d exceeds %d", len(c.Rules), MaxRuleCount)
	}
	for index, rule := range c.Rules {
		if len(rule.ID) > maxRuleIDLength || max(len(rule.Prefix), len(rule.Suffix)) > catalog.MaxNameLength {
			return fmt.Errorf("id=%.64q exceeds %d bytes, or its filter %d", rule.ID, maxRuleIDLength, catalog.MaxNameLength)
		}
		for _, pattern := range rule.Patterns {
			if !slices.ContainsFunc(typeNames[:], func(name string) bool { return matchesPattern(pattern, name) }) {
				return fmt.Errorf("event=%.64q is not supported: expected s3: and one of %s, or * after the colon", pattern,
					strings.Join(typeNames[:], ", "))
			}
		}
		for _, earlier := range c.Rules[:index] {
			if earlier.ID == rule.ID {
				return fmt.Errorf("id=%q is repeated", rule.ID)
			}
			if earlier.overlapsRule(&rule) {
				return fmt.Errorf("id=%q and id=%q overlap: both could send one event to the same target", earlier.ID, rule.ID)
			}
		}
	}
	return nil
}

// SelectDestinations returns the rules that select an event of the object name in a bucket of tenant, and whose targets accept it.
func (c *Configuration) SelectDestinations(m *catalog.Map, tenant catalog.TenantID, name string, eventType Type) (selected []Destination) {
	for index := range c.Rules {
		rule := &c.Rules[index]
		if strings.HasPrefix(name, rule.Prefix) && strings.HasSuffix(name, rule.Suffix) && rule.selectsType(eventType.String()) &&
			m.FindTarget(rule.Target).PermitsTenant(tenant) {
			selected = append(selected, Destination{Target: rule.Target, RuleID: rule.ID})
		}
	}
	return selected
}
