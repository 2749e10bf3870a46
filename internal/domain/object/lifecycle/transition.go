package lifecycle

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// MinTransitionSize is the size in bytes below which a version keeps its class, unless the rule filters by size.
const MinTransitionSize = 128 << 10

// HasTransitions reports whether any rule, enabled or not, has a transition. A nil Configuration has no rules.
func (c *Configuration) HasTransitions() bool {
	return c != nil && slices.ContainsFunc(c.Rules, func(rule Rule) bool { return rule.hasTransitions() })
}

func (r *Rule) hasTransitions() bool { return len(r.Transitions)+len(r.NoncurrentTransitions) > 0 }

// FindDueClass returns the highest class to which a rule moves version by now, or Standard. day is the length of a lifecycle day.
func (c *Configuration) FindDueClass(version ObjectVersion, day time.Duration, now time.Time) (class StorageClass, ruleID string) {
	if c == nil || version.IsDeleteMarker {
		return Standard, ""
	}
	for index := range c.Rules {
		rule := &c.Rules[index]
		hasSizeFilter := rule.Filter.SizeGreaterThan != nil || rule.Filter.SizeLessThan != nil
		if !rule.IsEnabled || !hasSizeFilter && version.Size < MinTransitionSize || !rule.Filter.matchesVersion(&version) {
			continue
		}
		transitions, start := rule.Transitions, version.ModifiedAt
		if !version.NoncurrentSince.IsZero() {
			transitions, start = rule.NoncurrentTransitions, version.NoncurrentSince
		}
		for _, transition := range transitions {
			isExempt := version.NewerNoncurrentCount < int(transition.NewerNoncurrentVersions)
			if transition.Class > class && !isExempt && transition.isDue(start, day, now) {
				class, ruleID = transition.Class, rule.ID
			}
		}
	}
	return class, ruleID
}

func (t *Transition) isDue(start time.Time, day time.Duration, now time.Time) bool {
	if t.Date != 0 {
		return now.UnixMilli() >= t.Date
	}
	dayLength := max(day.Milliseconds(), 1)
	return now.UnixMilli()/dayLength >= findDayIndex(start, t.Days, dayLength)
}

func (r *Rule) validateTransitions() error {
	for _, transition := range r.Transitions {
		switch hasDate := transition.Date != 0; {
		case hasDate != (r.Transitions[0].Date != 0) || hasDate && r.ExpirationDays != 0 || !hasDate && r.ExpirationDate != 0:
			return errors.New("the transitions and the expiration of a rule must all have Days, or all have Date")
		case r.ExpirationDays != 0 && r.ExpirationDays <= transition.Days || r.ExpirationDate != 0 && r.ExpirationDate <= transition.Date:
			return fmt.Errorf("the expiration must be later than the transition to storage_class=%v", transition.Class)
		}
	}
	for _, transition := range r.NoncurrentTransitions {
		if r.NoncurrentDays != 0 && r.NoncurrentDays <= transition.Days {
			return fmt.Errorf("the noncurrent expiration must be later than the transition to storage_class=%v", transition.Class)
		}
	}
	return errors.Join(validateTransitionList(r.Transitions), validateTransitionList(r.NoncurrentTransitions))
}

func validateTransitionList(transitions []Transition) error {
	for index, t := range transitions {
		switch {
		case !t.Class.IsCold() || t.Class > GlacierIR:
			return fmt.Errorf("storage_class=%d is not a cold class", t.Class)
		case t.Days < 0:
			return fmt.Errorf("transition days=%d is negative", t.Days)
		case t.Date < 0 || t.Date%millisecondsPerDay != 0:
			return fmt.Errorf("transition date=%v is not a midnight UTC after 1970", time.UnixMilli(t.Date).UTC())
		case t.NewerNoncurrentVersions < 0 || t.NewerNoncurrentVersions > maxNewerVersionsCount:
			return fmt.Errorf("NewerNoncurrentVersions=%d is outside [1, %d]", t.NewerNoncurrentVersions, maxNewerVersionsCount)
		case slices.ContainsFunc(transitions[:index], func(other Transition) bool { return other.Class == t.Class }):
			return fmt.Errorf("storage_class=%v has two transitions", t.Class)
		}
	}
	return nil
}
