package s3

import (
	"ringstore/internal/service/s3/access"
	"ringstore/internal/service/s3/admission"
)

// maxSharedMatchCost is the product of a stored document's size and a request's size, in bytes, above which matching
// them can take more than a few milliseconds. Such work runs under admission.Tenant.RunExclusively.
const maxSharedMatchCost = 64 << 20

// measureInput returns the number of bytes in r that a policy can examine.
func (r *request) measureInput() int {
	size := len(r.key) + len(r.exchange.RawQuery) + len(r.document)
	for _, header := range r.Headers {
		size += len(header.Value)
	}
	for _, tag := range r.tags {
		size += len(tag.Value)
	}
	return size
}

// measureCandidates returns the number of bytes in request.CandidateValues.
func measureCandidates(request *access.Request) (size int) {
	for _, candidates := range request.CandidateValues {
		for _, value := range candidates.Values {
			size += len(value)
		}
	}
	return size
}

// computeAnonymously admits expensive work that precedes authentication.
func (r *requester) computeAnonymously(work func()) error {
	return r.runAnonymously(func() error {
		return r.runComputation(r.handler.admission.FindTenant(r.selectAccount(access.Anonymous)), work)
	})
}

// runComputation skips work if the client has left during the wait.
func (r *requester) runComputation(tenant *admission.Tenant, work func()) (err error) {
	tenant.RunExclusively(func() {
		if err = r.request.checkCanceled(); err == nil {
			work()
		}
	})
	return err
}

// evaluateFormPolicy is checkFormPolicy, which can compare each condition with each element of Content-Type, with admission.
func (r *requester) evaluateFormPolicy(encoded string) (policyErr error) {
	const costFactor = 16
	if costFactor*len(encoded)*len(r.request.form.fields.Get("content-type")) <= maxSharedMatchCost {
		return r.request.checkFormPolicy(encoded)
	}
	if err := r.computeAnonymously(func() { policyErr = r.request.checkFormPolicy(encoded) }); err != nil {
		return err
	}
	return policyErr
}

// evaluateRules is rules.Allows within the session policy, with a bound on the processors that the requester's tenant uses.
func (r *requester) evaluateRules(rules *access.Rules, request *access.Request) (isAllowed bool) {
	if !r.sessionPolicy.Allows(request) {
		return false
	}
	if rules.Policy == nil || rules.Policy.Size()*(r.request.measureInput()+measureCandidates(request)) <= maxSharedMatchCost {
		return rules.Allows(request)
	}
	if err := r.runComputation(r.throttle, func() { isAllowed = rules.Allows(request) }); err != nil {
		r.evaluationErr.Store(new(err))
	}
	return isAllowed
}
