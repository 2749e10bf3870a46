package object

import "ringstore/internal/domain/event"

// RequestDescriber is a register.Authorizer that knows the client of its request.
type RequestDescriber interface {
	DescribeRequest() *event.Request
}

// describeRequest returns nil unless the bucket has notification rules.
func (h *objectRequest) describeRequest() *event.Request {
	if len(h.configuration.Notifications.Rules) == 0 {
		return nil
	}
	if describer, found := h.getRequestAuthorizer().(RequestDescriber); found {
		return describer.DescribeRequest()
	}
	return nil
}
