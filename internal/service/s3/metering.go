package s3

import (
	"ringstore/internal/cluster/activity"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
)

// meterRequest adds the finished call to the Meter. No tenant pays for a request that is refused, or that fails in the cluster.
func (c *call) meterRequest(operationName string) {
	payer, accessKeyID := c.requester.payer, ""
	if c.response.status == 403 || c.response.status >= 500 {
		payer = 0
	}
	if c.requester.isAuthenticated || c.requester.verifiedSubject != "" {
		accessKeyID = c.requester.credential.ID
	}
	traffic := controlapi.Traffic{ReceivedBytes: c.request.exchange.ReceivedBytes, SentBytes: c.response.sentBytes}
	if payer != 0 && traffic.SentBytes > 0 {
		traffic.SentBytes -= c.meterUnsentBytes(payer)
	}
	switch classifyOperation(operationName) {
	case activity.ClassRead:
		traffic.ReadCount = 1
	case activity.ClassWrite:
		traffic.WriteCount = 1
	case activity.ClassDelete:
		traffic.DeleteCount = 1
	case activity.ClassList:
		traffic.ListCount = 1
	default:
		traffic.OtherCount = 1
	}
	c.handler.meter.RecordRequest(payer, traffic, accessKeyID, c.request.startedAt)
}

// meterUnsentBytes returns the bytes of the response that are still in the socket, and adds them to the Meter as far as they leave it.
func (c *call) meterUnsentBytes(payer catalog.TenantID) int64 {
	unsentBytes := c.request.exchange.MeasureUnsentBytes(c.response.sentBytes)
	if meter, startedAt := c.handler.meter, c.request.startedAt; unsentBytes > 0 {
		c.request.exchange.ReportWhenSent(unsentBytes, func(byteCount int64) {
			meter.RecordRequest(payer, controlapi.Traffic{SentBytes: byteCount}, "", startedAt)
		})
	}
	return unsentBytes
}
