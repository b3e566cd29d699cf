//go:build lab

package brokerload

import "testing"

func TestLongFaultScenarios(t *testing.T) { runScenarios(t, "testdata/lab/*.yaml") }
