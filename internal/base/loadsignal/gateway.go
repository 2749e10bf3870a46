package loadsignal

import "time"

const (
	rateSmoothingTime = 5 * time.Second
	// A peer with 1/alternativeRateDivisor of the S3 requests of this node is probably behind the same load balancer.
	alternativeRateDivisor = 4
	// alternativeCount is the number of such peers that each gateway that sheds needs.
	alternativeCount = 2
	// gatewayHoldTime is the least time for which a slow gateway serves once it has lacked those peers.
	gatewayHoldTime = 5 * time.Second
)

// gatewayState decides whether a slow node sheds its S3 traffic. It does so only while clients also use enough prompt gateways.
// The few gateways of a load balancer, or the only one that clients know, may be slower than all nodes without S3 traffic.
type gatewayState struct {
	clientRate float64
	isShedding bool
	// remainingHoldTime is the rest of gatewayHoldTime.
	remainingHoldTime time.Duration
}

func (g *gatewayState) updateShedding(elapsed time.Duration, requestCount int64, level Level, peers []peerSample, maxCPUDelay time.Duration) {
	// The rate from before the shedding is the traffic that this gateway would have.
	if rate := float64(requestCount) / elapsed.Seconds(); level == LevelNone || rate > g.clientRate {
		g.clientRate += (rate - g.clientRate) * float64(elapsed) / float64(elapsed+rateSmoothingTime)
	}
	promptCount, slowCount := 0, 1
	for _, p := range peers {
		switch {
		case p.clientRate == 0 || float64(p.clientRate*alternativeRateDivisor) < g.clientRate:
		case p.isShedding || p.cpuDelay.average > maxCPUDelay:
			slowCount++
		default:
			promptCount++
		}
	}
	wasShedding := g.isShedding
	g.remainingHoldTime = max(g.remainingHoldTime-elapsed, 0)
	g.isShedding = level >= LevelGateway && promptCount >= alternativeCount*slowCount && g.remainingHoldTime == 0
	if wasShedding && !g.isShedding && level >= LevelGateway {
		g.remainingHoldTime = gatewayHoldTime
	}
}
