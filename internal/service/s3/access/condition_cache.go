package access

import "sync"

// minCachedValueSize is the length of a condition key's value from which a match costs more than a lookup.
const minCachedValueSize = 256

// ConditionCache keeps the results of conditions between the decisions on one request, of which DeleteObjects needs
// thousands. The zero value is empty. It is safe for concurrent use.
type ConditionCache struct {
	// results maps *condition to conditionResult.
	results sync.Map
}

type conditionResult struct {
	actual  string
	isMatch bool
}

// matchValue accepts a nil receiver.
func (c *ConditionCache) matchValue(evaluated *condition, actual string) bool {
	if c == nil || len(actual) < minCachedValueSize {
		return evaluated.matches(actual)
	}
	if cached, found := c.results.Load(evaluated); found && cached.(conditionResult).actual == actual {
		return cached.(conditionResult).isMatch
	}
	result := conditionResult{actual, evaluated.matches(actual)}
	c.results.Store(evaluated, result)
	return result.isMatch
}
