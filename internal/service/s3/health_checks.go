package s3

// answerHealthCheck reports whether the request was that of a load balancer. HAProxy's default is OPTIONS of the root, which
// only a CORS preflight sends with an Origin.
func (c *call) answerHealthCheck() bool {
	path, method := c.request.RawPath, c.request.Method
	isHealthPath := path == "/-/live" || path == "/-/ready"
	switch {
	case isHealthPath && (method == "GET" || method == "HEAD"):
	case (isHealthPath || path == "/") && method == "OPTIONS" && c.request.header("origin") == "":
	default:
		return false
	}
	if findHostBucket(c.request.header("host"), c.handler.domains) != "" {
		return false
	}
	status := 200
	if path != "/-/live" && (!c.handler.isReady() || !c.handler.catalog.Current().IsMigrated()) {
		status = 503
	}
	_ = c.response.sendEmpty(status)
	return true
}
