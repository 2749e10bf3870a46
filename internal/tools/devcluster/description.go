package devcluster

import (
	"encoding/json"
	"os"
	"path/filepath"
)

// Description is the content of cluster.json. Outside scripts depend on its keys.
type Description struct {
	// Endpoints holds the HOST:PORT of each node's S3 gateway.
	Endpoints       []string       `json:"endpoints"`
	Region          string         `json:"region"`
	AccessKey       string         `json:"access_key"`
	SecretKey       string         `json:"secret_key"`
	AdminConfigPath string         `json:"admin_config"`
	Processes       []ProcessEntry `json:"processes"`
}

// ProcessEntry is a process with the ID that it had when the Description was made.
type ProcessEntry struct {
	ProcessDescription
	PID int `json:"pid"`
}

// Describe returns how to reach the cluster and its processes.
func (c *Cluster) Describe() Description {
	description := Description{
		Region: Region, AccessKey: c.layout.AccessKey, SecretKey: c.layout.SecretKey, AdminConfigPath: c.adminConfigPath,
	}
	for _, p := range c.Processes() {
		description.Processes = append(description.Processes, ProcessEntry{p.ProcessDescription, p.PID()})
		if p.Endpoint != "" && !c.wasRevoked(p) {
			description.Endpoints = append(description.Endpoints, p.Endpoint)
		}
	}
	return description
}

// ReadDescription reads the cluster.json in directory.
func ReadDescription(directory string) (description Description, err error) {
	content, err := os.ReadFile(filepath.Join(directory, DescriptionFileName))
	if err == nil {
		err = json.Unmarshal(content, &description)
	}
	return description, err
}
