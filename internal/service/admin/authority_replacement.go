package admin

import (
	"errors"
	"fmt"
	"io/fs"

	"ringstore/internal/transport/pki"
)

// WriteReplacementStages writes the stages of pki.Credentials.PlanReplacement to credentialsPath.1 and so
// on, and returns their paths. It creates the authority at authorityPath unless that file exists.
func WriteReplacementStages(authorityPath, credentialsPath string) (paths []string, err error) {
	credentials, err := pki.LoadCredentials(credentialsPath)
	if err != nil {
		return nil, err
	}
	authority, err := pki.LoadAuthority(authorityPath)
	if errors.Is(err, fs.ErrNotExist) {
		if authority, err = pki.NewAuthority(credentials.ClusterID()); err == nil {
			err = authority.Save(authorityPath)
		}
	}
	if err != nil {
		return nil, err
	}
	stages, err := credentials.PlanReplacement(authority)
	if err != nil {
		return nil, fmt.Errorf("credentials=%q: %w", credentialsPath, err)
	}
	for index, stage := range stages {
		paths = append(paths, fmt.Sprintf("%s.%d", credentialsPath, index+1))
		if err := stage.Save(paths[index]); err != nil {
			return nil, err
		}
	}
	return paths, nil
}
