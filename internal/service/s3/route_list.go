package s3

// Route describes how a request selects an operation on a bucket or an object.
type Route struct {
	Name, Method, Subresource string
	HasKey, IsCopy, IsForm    bool
}

// ListRoutes returns every operation whose request names a bucket.
func ListRoutes() (routes []Route) {
	for _, o := range operations {
		if o.resource != serviceResource {
			routes = append(routes, Route{o.name, o.method, o.subresource, o.resource == objectResource, o.isCopy, o.resource == formResource})
		}
	}
	return routes
}
