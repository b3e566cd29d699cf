//go:build linux || darwin

package mobile

import (
	"errors"
	"strings"

	"pathfrost.org/pathfrost/internal/client/doctor"
)

// Diagnosis is the result of a new connection, made step by step.
type Diagnosis struct {
	// Report is in English. It holds nothing about the user, who can send it to the operator.
	Report string
	// FailedStage and Problem have the values of Status, and are empty if the check passed.
	FailedStage string
	Problem     string
}

// Diagnose checks the network beside the running tunnel. It can take a minute, and fails after Stop.
func (t *Tunnel) Diagnose() (*Diagnosis, error) {
	var report strings.Builder
	config := t.doctorConfig
	config.Link = t.client.Link()
	err := doctor.Run(t.ctx, config, &report)
	if failure, isFailure := errors.AsType[*doctor.StageError](err); isFailure {
		return &Diagnosis{Report: report.String(), FailedStage: string(failure.Stage), Problem: string(failure.Problem)}, nil
	} else if err != nil {
		return nil, err
	}
	return &Diagnosis{Report: report.String()}, nil
}
