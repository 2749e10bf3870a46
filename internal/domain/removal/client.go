package removal

import "ringstore/internal/domain/jobs"

// Client calls the Server of one node. Every call makes one attempt.
type Client jobs.Client

// Plan returns the next candidates of job. It returns the same Plan until Remove has served it.
func (c Client) Plan(job jobs.Name) (*Plan, error) {
	return jobs.CallNode(jobs.Client(c), planMethod, &planRequest{job}, jobs.StepTimeout)
}

// Remove is the only way to remove data that no client has asked to delete.
func (c Client) Remove(request *Request) (*Result, error) {
	return jobs.CallNode(jobs.Client(c), removeMethod, request, jobs.StepTimeout)
}

// QueryLog may read all logs of the node. It requires the administrator's role.
func (c Client) QueryLog(query LogQuery) (*LogPage, error) {
	return jobs.CallNode(jobs.Client(c), logMethod, &query, jobs.StepTimeout)
}
